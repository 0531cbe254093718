# J1529: under `npm start` and a script with a `trap`, the server gets no SIGTERM, and loses its confirmed orders

Found by a model testing stops from outside. It is a regression: a219218a loses nothing. `npm start` runs a bash script that
has `trap 'rm -rf $dir' EXIT INT TERM` and then runs `node s.js`, which saves its orders on SIGTERM. After `forktree delete`, 20 of
20 are lost. So they are with `sh -c` in npm's place. With a trap for EXIT alone, all arrive.

**Promise.** A server gets SIGTERM after its last request, and SIGKILL only after `grace`.

**Cause.** Since 33e3ad7e, `termination.advance` signals only processes that have lost their parent, also after half of `grace`. A
shell puts its trap off until its foreground command has ended, so it lives on, and the server below it is never such a process.

**Fix.** A shell that has outlived the warden's signal by a quarter of `grace` counts as gone, so what it ran before the stop gets a
signal too. Commands of its trap get none.

**Test.** `TestProcessesThatAServerStillNeedsOutlastItsStartScript`, "under a trap", which fails without the fix.

**Cost.** Such a server has three quarters of `grace`. One whose script did pass the signal on gets a second if it is still at work by
then; 0.3 sent that at once. A script that is the command's first process is still trusted to pass it on, since a second signal would
be new there, and ends some servers.

That second signal lost orders, and 0.3 had not. [J1700](bug-j1700-second-sigterm-under-a-script.md) replaced the rule.
