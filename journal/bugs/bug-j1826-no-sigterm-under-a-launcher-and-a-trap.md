# J1826: under a launcher that passes SIGTERM on, a script's trap keeps it from the server, which loses its confirmed orders

Found by a model testing start scripts from outside. It is left of [J1529](bug-j1529-a-trap-keeps-sigterm-from-the-server.md). `npm start` runs
`exec bash start.sh`. The script has `trap 'echo stopping' TERM`, and `node server.js` in the foreground. The server saves its orders on SIGTERM. After
`forktree delete`, 20 of 20 are lost. So it is under `timeout --foreground`, and by reading under tini. With the script as the command, all are saved.

**Promise.** A server gets SIGTERM after its last request. servers.md: a shell's foreground command gets one with the shell.

**Cause.** `termination.isAbandoned` looks only under shells that the warden has signalled itself. This one got its signal from the launcher, which then waits for it.

**What was tried** (e459d116). The warden paused the command until the shell had its signal, so that the kernel would make one SIGTERM of two.
That lost the orders of scripts which had worked (J1930, J1933), and was undone.

**Fix.** What the warden lacked was to know who has had a signal. As a termination begins, it now traces the shells above the server and the processes
between them and it (`warden/watch.go`). That stops nothing. A shell has put its trap off if it has had a signal for a twentieth of `grace`, waits where it did,
has sent no signal, used no file and run no program, and nothing on the way to the server has had a signal. Its youngest child then gets SIGTERM (`warden/trap.go`),
since a shell starts nothing while it waits. Of the warden's SIGTERM and an ancestor's, a traced process takes only the first, so a launcher that signals
its group later does no harm. So it is with two ancestors' within half a second, which the kernel might have merged but for the tracing. An orphan that the launcher has adopted is now treated as one that the warden has.

**Test.** `TestProcessesThatAServerStillNeedsOutlastItsStartScript`: "under a launcher and a trap", "and two traps", "and a pipe", "and an idle relay",
"under a leader that signals twice" and "under a group's signal".

On real nodes, 14 scripts were tried under each of 7 launchers and shells, with a server that counts its signals.

**Cost.** Such a server gets its signal a twentieth of `grace` late for each script above it. A foreground command that does not lead to the server may be a job that
the script means to finish, so it is left alone for half of `grace`. A tracer sees no signal that is taken with `sigwait` or a signalfd. So a server with no
handler for SIGTERM is signalled only after half of `grace`, and that may be its second. While a server under a script ends, its signals
pass through the warden, and no debugger can attach to it. Where the kernel forbids tracing, all is as before.

**Two plain rules were tried in its place,** against the tests of start scripts, of which the watch passes all. Neither was kept. A lost order can end the
test's process, so these counts are lower bounds.

| Rule | What failed |
|---|---|
| SIGTERM to every process at once | Seven cases. Orders did not arrive, or the server was still running when its `grace` ended. |
| SIGTERM to the first process and to the listener, and to the rest after half of `grace` | Two cases. A server was stopped before its script's trap had emptied a worker's queue through it. |
