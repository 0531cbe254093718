# J1827: after `set -m`, a script's trap keeps SIGTERM from its foreground server, which loses its confirmed orders

Found by a model testing start scripts from outside. The command is `bash start.sh`. The script has `trap 'echo stopping' TERM`, `set -m`, and
`node server.js` in the foreground. The server saves its orders on SIGTERM. After `forktree delete`, 20 of 20 are lost. Without `set -m`, all are saved.

**Promise.** A server gets SIGTERM after its last request. servers.md: a shell's foreground command gets one with the shell.

**Cause.** `isInForeground` takes a process group of its own for a sign of the background. Under job control, every command has one.

**What was tried.** Leaving the group out saved these orders. But it lost those of a sound script, which starts its server in the background
under `set -m`, passes SIGTERM on and waits in a loop: that server got a second signal. In bash both scripts wait in the same system call,
with the same flags and signal masks, and give the server the same input.

**Fix.** That of [J1826](bug-j1826-no-sigterm-under-a-launcher-and-a-trap.md). The warden sees that the sound script has signalled its server, and that the other has not.

**Test.** `TestProcessesThatAServerStillNeedsOutlastItsStartScript` has both scripts. The first fails without the fix.
