# J2150: a trap that runs its stop routine in the background has its server stopped under it, and confirmed orders are lost

Found by a model testing start scripts from outside. It is a regression from [J1826](bug-j1826-no-sigterm-under-a-launcher-and-a-trap.md)'s fix (1ed6dfdd),
which [J2123](bug-j2123-server-is-stopped-before-its-worker.md)'s fix leaves. A script starts a worker and a server, and has `trap 'stop &' TERM; wait $server; wait $server`.
`stop` signals the worker, waits until it has ended, and then signals the server. The worker takes 2 s to empty its queue, through the server.
After `forktree delete` the warden signals the server first, and 20 of 20 orders are lost, under bash and dash.
At c03f4e22 and a219218a all are saved, as they are now without the `&`.

**Promise.** P211: an instance gets its `grace`. servers.md: only a shell's foreground command is signalled for it. This server is in the background.

**Cause.** `acts` knows only `kill` and `openat`. This shell only forks, and its new child does the rest. That child's reads and writes count only once it has
ended, and the second `wait` has the first one's stack pointer. So `nudgeScripts` signals the youngest old child after a twentieth of `grace`.
A shell that puts its trap off does not fork either.

**Fix.** A shell that forks has run its trap too.

**Test.** `TestScriptWhoseTrapWorksInTheBackgroundIsLeftToIt`, which fails without the fix.
