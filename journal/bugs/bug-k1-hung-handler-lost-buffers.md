# K1: one handler that hung lost its instance's confirmed orders (open in part)

**Found by.** A model that reproduced the admitted issue J60.

**How it showed.** A function with `concurrency: 8` sent orders in tens. After seven, one request slept for good. The instance was replaced,
and the seven were lost.

**Cause.** The only way to get a hung handler's place back was a new instance.

**Fix.** The handler gives its lane up and goes on in its own goroutine. The first fix patched Go's runtime to make it panic where it
waited, at any `concurrency`. That left half-made changes behind ([J1300](bug-j1300-interrupted-once-leaves-empty-table.md),
[J1301](bug-j1301-interrupted-handler-keeps-its-mutex.md)), and was removed; commit 48e563bb has it.

**Test.** `TestHandlersThatHangGoOnWithoutTheirLanes` and `TestInstanceWithMoreHungHandlersThanLanesIsReplaced`.

**Cost.** A handler that hangs with a lock held blocks others until more than `concurrency` hang. J60 stays open for a handler that spins,
and with a `concurrency` of 1: such a program needs no locks, so neither unwinding the handler nor running the next beside it is safe.

**At a `concurrency` of 1.** A handler was hung on real nodes in a sleep, a `select`, a polling loop, a query and a loop of calls. Each time an earlier order's hook, ticker and goroutine
reached the database and a host. They get `timeout` and twice `grace`, which is more than any other stop gives; [J1572](bug-j1572-half-a-second-to-finish.md) was the exception. What is lost is what any
release loses too: a batch with no hook, or a later timer. Only further requests could fill that batch. A program that reads its stock, waits and then writes it is sound at this `concurrency`,
and looks the same from outside, so no request may run beside the one that hangs.
That was [answered later](../decisions/hung-handler-alone.md), by keeping the handler from running again.
