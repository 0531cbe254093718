# J603: a request's timer that only forgets an entry counts as cut off (closed)

**How it showed.** A handler set `time.AfterFunc` for ten minutes, to delete an entry from a map. Each life reported those timers as cut off. No order was lost.

**Cause.** The timer is indeed cut off, and only its code says that this does no harm.

**Not fixed.** Firing it with calls held back would pass a timer that looks at the clock before it releases a hold, and that would be lost unseen.
The search of [J320](bug-j320-harmless-goroutines-counted.md) was tried, to excuse a timer whose code can make no call. It cleared the test's timer, but not one that takes a lock to forget.
It also cleared a timer that adds a buyer to a batch, who was then lost unseen, so it was taken out.

**Test.** `TestTimerThatOnlyForgetsAnEntryIsNotCounted`, an expected failure.

**Since replicas became the default.** A pending timer is logged, and not counted as cut off.
[clone-contract-go](../decisions/clone-contract-go.md) has the test that replaces those above.
