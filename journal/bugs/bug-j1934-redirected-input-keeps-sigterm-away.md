# J1934: a script's trap keeps SIGTERM from a server whose input is redirected, or that a second script starts

Found by a model testing the fixes from outside. 191e63c5 has it too. A script has `trap 'echo stopping' TERM`, and `node server.js </dev/null` in the
foreground. The server gets no SIGTERM, with or without a launcher. Under tini, 20 of 20 confirmed orders are lost, and none without the trap. So it is under tini
if the script runs `bash serve.sh`, a limit that J1826's page admits and the manual does not.

**Promise.** servers.md: a shell's foreground command gets SIGTERM with the shell.

**Cause.** `isInForeground` takes any command with an input of its own for one in the background. `newTermination` leaves out a second shell.

**Fix.** That of [J1826](bug-j1826-no-sigterm-under-a-launcher-and-a-trap.md), which looks neither at a command's input nor at who signalled the shell.

**Test.** `TestProcessesThatAServerStillNeedsOutlastItsStartScript`, "with other input" and "under a launcher and two traps".
The first now runs bash: dash redirects its own input while the command runs, so it never showed the bug.
