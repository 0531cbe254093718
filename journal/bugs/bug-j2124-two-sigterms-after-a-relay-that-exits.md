# J2124: after a trap that passes SIGTERM on and exits, an application behind nginx gets a second, and loses its confirmed orders

Found by a model testing start scripts from outside. It is no regression: c03f4e22 and a219218a do the same. A script starts nginx on the port and Node.js
behind it, with `trap 'kill $(jobs -p); exit' TERM; wait`. The application saves in `process.once('SIGTERM')`, which takes 1.5 s. After `forktree delete`,
20 of 20 orders are lost. With no trap all are saved. They are lost too with `kill 0` in the trap, and with no trap under `tini -g` or `timeout`.
A server on the port is now spared in those cases, unless the trap runs a program such as `/bin/kill`: that lost all in 3 of 4 runs.

**Promise.** P253: a server gets SIGTERM, and then has its `grace`.

**Cause.** The shell ends, so the warden signals its orphans. The watch drops that duplicate only on the way to the port's listener, which is nginx here.
And `admit` counts only an ancestor's signal as the first, which `/bin/kill` is not.

**Fix.** The watch also traces the other commands of the scripts above the server, and counts a first SIGTERM from any process outside the one that takes it.

**Test.** `TestScriptThatSignalsItsWorkerIsLeftToIt`, "by a trap that exits" and "by a program", which fail without the fix.

**Limit.** What those other commands have started in turn is not traced.
