# J1700: under `npm start` and a script that passes SIGTERM on, the server gets a second, and loses its confirmed orders

Found by a model testing the fixes from outside. It is a regression: a219218a and 675cce2a lose nothing. `npm start` runs a
bash script with `node s.js &`, `trap 'kill -TERM $pid; wait $pid' TERM` and `wait`. The server saves its orders in
`process.once('SIGTERM')`, which takes 4 s of a `grace` of 10 s. After `forktree delete`, 20 of 20 are lost. All arrive if the script
uses `exec`, or is itself the command.

**Promise.** A server gets SIGTERM after its last request, and then has `grace`.

**Cause.** Since a6f8bd9f, `termination.isAbandoned` takes any shell that outlives its signal by a quarter of `grace` for one that has put
its trap off. This one is inside its trap. [J1529](bug-j1529-a-trap-keeps-sigterm-from-the-server.md) lists the second signal as a cost, and says that 0.3 sent it too,
but the same steps lose nothing there. servers.md mentions no second signal.

**Fix.** The warden no longer goes by time. It signals only a shell's foreground command, to which the shell cannot have passed
anything on. A command in the background has its input opened anew, or a process group of its own. That is sure enough to act on at
once, and under the first process too.

**Test.** `TestProcessesThatAServerStillNeedsOutlastItsStartScript` has a relay, and its server now dies of a second signal.

**Cost.** A foreground command whose input is redirected is taken for one in the background, and the reverse holds for `<&0 &`.

A second model found the same, by itself.
