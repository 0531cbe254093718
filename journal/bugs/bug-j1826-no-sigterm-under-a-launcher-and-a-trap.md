# J1826: under a launcher that passes SIGTERM on, a script's trap keeps it from the server, which loses its confirmed orders

Found by a model testing start scripts from outside. It is left of [J1529](bug-j1529-a-trap-keeps-sigterm-from-the-server.md). `npm start` runs
`exec bash start.sh`. The script has `trap 'echo stopping' TERM`, and `node server.js` in the foreground. The server saves its orders on SIGTERM. After
`forktree delete`, 20 of 20 are lost. So it is under `timeout --foreground`, and by reading under tini. With the script as the command, all are saved.

**Promise.** A server gets SIGTERM after its last request. servers.md: a shell's foreground command gets one with the shell.

**Cause.** `termination.isAbandoned` looks only under shells that the warden has signalled itself. This one got its signal from the launcher, which then waits for it.

**Fix.** The warden pauses such a command before it signals the launcher. When the shell has woken and waits where it did, the command gets
SIGTERM and goes on. If the launcher signalled it too, as one that signals a whole group does, the kernel has made one of the two.

**Test.** `TestProcessesThatAServerStillNeedsOutlastItsStartScript`, with both kinds of launcher.

**Cost and limits.** The pause, of up to 2 s, comes out of `grace`. A launcher that takes longer is not followed, nor is a second
script between the shell and the server.
