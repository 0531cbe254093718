# J2121: an application behind nginx gets a second SIGTERM at half of `grace`, and loses its confirmed orders

Found by a model testing start scripts from outside. It is a regression from [J1826](bug-j1826-no-sigterm-under-a-launcher-and-a-trap.md)'s fix (1ed6dfdd).
A script starts nginx on the function's port, and Node.js behind it. It relays in the usual way: `trap 'kill -TERM $app' TERM; wait $app; trap - TERM; wait $app`,
and then stops nginx. The application takes 6 s of its 10 s to save. After `forktree delete` it dies of a second SIGTERM, and 20 of 20 orders are lost,
under bash and dash. At c03f4e22 all are saved, as they are now if saving takes 3 s.

**Promise.** P253: a server is killed only after `grace`. servers.md: the warden's signal comes "only if nothing else has signalled the server".

**Cause.** The watch traces only the way to the port's listener, so it does not see the trap's `kill` of another process. That `kill` is no read or write,
and the second `wait` has the first one's stack pointer. So `nudgeScripts` takes the script for one that has put its trap off, and signals its youngest
child. That child is not traced, so `admit` cannot drop the duplicate.

**Fix.** Once a script has a signal, the watch follows its system calls. One that calls `kill` or opens a file has run its trap, and is left to it.

**Test.** `TestScriptThatSignalsItsWorkerIsLeftToIt`, "started last", which fails without the fix.
