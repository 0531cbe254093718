# A hung handler in an instance's only lane

**The problem.** A Go function takes one request at a time by default, and so needs no locks. It sent orders in tens, and after
seven one request slept for good. Its instance was replaced, and [7 of 7 confirmed orders were lost](../bugs/bug-j60-batcher-with-no-timer.md).
Only further requests could have filled that batch, so no way of stopping the instance helps.

| Option | Result |
|---|---|
| Unwind the handler by a panic | Built earlier. It [completed a `sync.Once`](../bugs/bug-j1300-interrupted-once-leaves-empty-table.md) with an empty table, and [left a mutex locked](../bugs/bug-j1301-interrupted-handler-keeps-its-mutex.md). |
| Let it go on beside later requests, as with more lanes | A handler that reads the stock, waits and writes it would undo later sales. |
| Never run it again | Safe without locks. But a lock that it has would keep the flush hook out, where a normal server lets it finish. |
| Never run it again, unless the program waits for a lock | Kept. |

**How.** A patch has Go's scheduler pass over one goroutine. The first wait for a `sync.Mutex`, `RWMutex` or `Once` lets it go, since
that shows a program which is written for handlers that overlap. Without that, memory is as after a panic, which an instance has always
outlived. A second hung handler still has the instance replaced, so one that keeps a channel's token costs what it did before.

**Wrong guess.** One `grace` seemed enough, as with more lanes. But the stop that used to follow gave a slow handler another, and one that
works on after its answer would have lost that work. So with one lane it gets two before it is held.

That second `grace` then failed `TestPostgres` in CI: a buyer was refused where a successor used to be ready. The pool had never counted a lane that
an overdue handler keeps. Now it starts another instance once the only lane has been overdue for a second (`TestAnotherInstanceServesWhileAHungHandlerHasTheOnlyLane`).

**Costs.** The lane is taken for a `grace` longer, also under a handler that spins, and in modules of an earlier SDK, which are still replaced.
A program with no locks that marks a table as loaded, and then hangs in the load, keeps the empty table.

**What is left.** A handler that spins, and the second that hangs.

**Tests.** `TestBufferOutlastsARequestThatNeverReturns` was the expected failure. `TestHandlerThatHungAloneGoesOnOnlyIfTheProgramWaitsForALock` is new.
Those that needed an instance to end now hang two handlers.
