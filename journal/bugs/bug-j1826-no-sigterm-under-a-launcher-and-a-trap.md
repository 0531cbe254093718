# J1826: under a launcher that passes SIGTERM on, a script's trap keeps it from the server, which loses its confirmed orders

Open. Found by a model testing start scripts from outside. It is left of [J1529](bug-j1529-a-trap-keeps-sigterm-from-the-server.md). `npm start` runs
`exec bash start.sh`. The script has `trap 'echo stopping' TERM`, and `node server.js` in the foreground. The server saves its orders on SIGTERM. After
`forktree delete`, 20 of 20 are lost. So it is under `timeout --foreground`, and by reading under tini. With the script as the command, all are saved.

**Promise.** A server gets SIGTERM after its last request. servers.md: a shell's foreground command gets one with the shell.

**Cause.** `termination.isAbandoned` looks only under shells that the warden has signalled itself. This one got its signal from the launcher, which then waits for it.

**What was tried** (e459d116). The warden paused the command until the shell had its signal, so that the kernel would make one SIGTERM of two.
That lost the orders of scripts which had worked (J1930, J1933), and was undone.

**Test.** `TestProcessesThatAServerStillNeedsOutlastItsStartScript`, "under a launcher and a trap", is the expected failure.
