# J1933: under `timeout`, a script with a trap has its server get two SIGTERMs, and confirmed orders are lost

Found by a model testing the fixes from outside. It comes from the fix of J1826: 191e63c5 is right. The command is `timeout 1d bash start.sh`.
The script has `trap 'echo stopping' TERM`, and `node server.js` in the foreground. The server saves its orders in `process.once('SIGTERM')`, which takes 0.3 s.
After `forktree delete`, 20 of 20 were lost in 3 of 7 runs, and in none of 6 at 191e63c5. With no launcher, none is. Likewise, under `dumb-init --rewrite 15:3`, a server that got only SIGQUIT now gets SIGTERM too.

**Promise.** servers.md: a server gets SIGTERM, and then has its `grace`.

**Cause.** The warden counts on the kernel to merge its signal with the launcher's while the server is stopped. But `timeout` sends its group SIGCONT after SIGTERM,
so the server may have taken the first by then. A signal of another number is never merged.

**Fix.** That fix is undone. The later one of [J1826](bug-j1826-no-sigterm-under-a-launcher-and-a-trap.md) sees the launcher's signal, and sends none.

**Test.** `TestProcessesThatAServerStillNeedsOutlastItsStartScript`, "under a group's signal and a trap".
