# J1930: under tini, a script with a trap on EXIT has its server killed by SIGHUP, and confirmed orders are lost

Found by a model testing the fixes from outside. It comes from the fix of J1826: 191e63c5 is right. The command is
`tini -s -- bash start.sh`. The script has `trap 'rm -f /tmp/pid' EXIT`, and `node server.js` in the foreground. The server saves its orders on SIGTERM.
After `forktree delete`, 20 of 20 are lost. Without the trap, none is. A server that notes its signals sees SIGHUP before SIGTERM, also under `tini -g`.

**Promise.** servers.md: a server gets SIGTERM after its last request, and SIGKILL after `grace`.

**Cause.** With that trap bash catches SIGTERM, so the warden stops the server. Bash then exits. tini had given it a process group of its own, which is now
orphaned and has a stopped member. The kernel sends such a group SIGHUP.

**Fix.** That fix is undone, and the later one of [J1826](bug-j1826-no-sigterm-under-a-launcher-and-a-trap.md) stops no process.

**Test.** `TestProcessesThatAServerStillNeedsOutlastItsStartScript`, "under a leader and a trap on EXIT".
