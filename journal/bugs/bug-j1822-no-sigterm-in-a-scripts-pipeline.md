# J1822: under a script with a trap and `main | tee`, the server gets no SIGTERM, and loses its confirmed orders

Found by a model testing start scripts from outside. The command is `bash start.sh`. The script has `trap 'echo stopping' TERM`, a function `main`
that runs `node server.js`, and `main 2>&1 | tee /tmp/log`. The server saves its orders on SIGTERM. After `forktree delete`, 20 of 20 are lost. So it is
with `npm run serve 2>&1 | cat`. Without the pipe, all are saved.

**Promise.** A server gets SIGTERM after its last request, and SIGKILL only after `grace`.

**Cause.** The warden signals the shell's foreground command, which is the subshell or npm. That ends, and leaves the server an orphan.
`termination.isAbandoned` signals orphans only once the first process has ended. But that waits for `tee`, which waits for the server.

**Fix.** An orphan is also due once the nearest process above it that the warden signalled has ended.

**Test.** `TestProcessesThatAServerStillNeedsOutlastItsStartScript`, "under a trap and a pipe".

**What failed.** Signalling only the server: its child kept the pipe open, so the instance used up its `grace`.
