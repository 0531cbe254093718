# J1729: after a loop that reads a file, a script's background server gets two SIGTERMs, and loses its confirmed orders

Found by a model testing the fixes from outside. It is a regression. The command is `bash start.sh`. Its function `main` has
`while read ...; done < settings`, then `node server.js &`, and a trap that passes SIGTERM on after 0.2 s. The server saves its orders
in 1 s under `process.once('SIGTERM')`. After `forktree delete`, 20 of 20 are lost. At 675cce2a, or without the loop, all are saved.

**Promise.** A server gets SIGTERM after its last request, and is killed only after `grace`.

**Cause.** Since b1fbf8cc, `isInForeground` expects a background command's input to be opened anew. After a compound command with
redirected input, bash leaves that out for the rest of the same top-level command. So the warden signals the server too.

**Fix.** The shell must also wait in the very system call, with the same stack pointer, as before its signal. One that is in its trap
does not.

**Test.** `TestProcessesThatAServerStillNeedsOutlastItsStartScript`, "under a relay that keeps its input".

**Limit.** Both signs mislead if such a trap returns and the script then waits again.
