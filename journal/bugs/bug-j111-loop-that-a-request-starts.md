# J111: an endless loop that a request starts holds each life (closed)

**How it showed.** A request starts a goroutine that ranges over a ticker for ever. Each life waited for its whole grace, and named the loop as cut off. No data is lost.

**Cause.** Until its last tick, [a countdown](bug-g17-countdown.md) does what such a loop does: it ticks, and makes no call. Hurrying the ticks would end both soon, but would capture the payment early.

**Fix.** The ticks are hurried, and the payment is not. While an ending life has no call open, the worker moves its clocks to the next timer in place of waiting. Before the next call leaves,
it waits until the real clocks have caught up. No host can tell the difference, and nothing is guessed. With a grace of 4 s, the end took 5 ms, and 3,994 before.

**Tests.** `TestLoopThatOnlyTicksDoesNotHoldALifeForItsGrace`, which failed before, and `TestEndingLifeMakesNoCallBeforeItsTime`.

**Cost.** An ending life's log lines may come early, with a time up to `grace` ahead.

**What is left.** The loop still counts as cut off (`TestIdleLoopThatARequestStartedHoldsNothingUp`, an expected failure): however many ticks are tried, a countdown with one more has looked the same.
By reading, any call still waits for its time, so a reload or a flush hook that calls beside such a loop holds the life for 80% of its grace or more.

**Second reading.** The page had said that no code was tried. The fix above is the second reader's, and nobody else has tried to break it.

**Third reading.** Ran a poller that sleeps between two calls, and a job that sleeps before it sends, and read the clock's code: no skipped wait let a call leave early, and a rebirth sets the clock anew. Extra rounds can ([J381](bug-j381-loop-that-counts-its-ticks.md)).

**Why the rest stays.** No more code was tried. A janitor that drops old entries and a loop that moves old holds to another loop's queue both tick, look at the clock and take a lock, so to excuse the one would lose the other's work unseen.
G17's fix stays, since a false count and a late end are better than a payment that is never captured.

**Since replicas became the default.** Only open calls, running goroutines and flush hooks count as cut off. Such a loop still holds a stop for the grace, but instances no longer end every few thousand requests.
[clone-contract-go](../decisions/clone-contract-go.md) has the test that replaces those above.
