# J320: a goroutine that kept a total counted as cut off (closed)

**How it showed.** After the fix for [J60](bug-j60-batcher-with-no-timer.md), a goroutine that added up what requests sent it was named as cut off in each life, so its instance was replaced and not reborn.
So was a worker that left a result unread in a channel of its own.

**Cause.** Until its batch is full, a batcher does what such a goroutine does. Only their code differs.

**Fix.** A deploy follows the module's calls, and tells each life which functions can reach no call to the outside, no `go` statement and no call through a pointer. A goroutine that began with one is counted
only if it has sent an earlier value on, as a pipeline's first stage does. A channel that a goroutine makes while it holds a request's value is that request's, and no queue.

**Tests.** `TestChannelsAndLocksThatHoldNoWorkAreNotCounted`, whose new cases failed before, and `TestWhatARequestSentAndNoRoundGetsOutIsNamed` for batchers that must still count.

**Cost.** A deploy reads the module's code once more. A first stage that has never had a full batch is no longer counted, as before J60's fix.

**What is left.** These were run, and still count: a total that is kept through an interface or a function value (`TestTotalThatIsKeptThroughAHelperIsNotCounted`, an expected failure), a batcher that dropped its last value,
a worker that fills a channel which nobody reads, and tokens that a ticker drains. J60's fix stays, since a false count is better than confirmed orders that are lost unseen.

**What failed.** Excusing every goroutine that has had a last round was tried, and cleared the batcher. It was taken out, since by reading it also hides [a batch that waits for an age](bug-j321-batch-that-waits-for-an-age.md).

**Second reading.** Ran a first stage that never had a full batch: its orders are lost and not counted, as in the release before. That is J60.

**Second fix.** A total that also looked at the clock was counted, since the build's own hooks in package `time` are calls through a pointer. [J381](bug-j381-loop-that-counts-its-ticks.md)'s fix had just added one to `time.Now`.
They now keep to functions of their own, which the search passes over (`TestTotalThatLooksAtTheClockIsNotCounted`, both of whose cases failed before).

No code was tried for the program's own pointers. A WebAssembly module does not say where such a call can lead, and a batcher's `send` is one that has not been made yet. Two ways were weighed: to note each call's target as it is made,
which helps no code with an error path, and to give the goroutine its last value again until it calls, which would pass a batcher that keeps one entry for each key.

**Second reading of that fix.** Only read, and its tests run. The search passes over just the three functions that the build adds, and their hooks make no call, so no batcher is hidden.

**Since replicas became the default.** Only open calls, running goroutines and flush hooks count as cut off.
[clone-contract-go](../decisions/clone-contract-go.md) has the test that replaces those above.
