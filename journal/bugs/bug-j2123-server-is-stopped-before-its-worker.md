# J2123: a script that stops its worker first has its server stopped under it, and confirmed orders are lost

Found by a model testing start scripts from outside. It is a regression from [J1826](bug-j1826-no-sigterm-under-a-launcher-and-a-trap.md)'s fix (1ed6dfdd).
A script starts a worker and a server, and then has `trap 'kill $worker' TERM; wait $worker; wait $worker; kill $server; wait $server`.
The worker takes 2 s to empty its queue, through the server. After `forktree delete` the warden signals the server first, and 20 of 20 orders are lost.
At c03f4e22 and a219218a all are saved, as they are now if the trap itself waits.

**Promise.** P211: an instance gets its `grace`. servers.md: only a shell's foreground command is signalled for it. This server is in the background.

**Cause.** That of [J2121](bug-j2121-second-sigterm-behind-a-proxy.md): a trap that only signals a process off the way to the server looks as if it had not run.
Here the youngest child is the server, which gets its first SIGTERM after a twentieth of `grace`. So dropping duplicates would not help.

**Fix.** That of J2121.

**Test.** `TestScriptThatSignalsItsWorkerIsLeftToIt`, "started first", which fails without the fix.
