# J111: an endless loop that a request starts holds each life (open)

**How it shows.** A request starts a goroutine that ranges over a ticker for ever. Each life waits for its whole grace, and names the loop as cut off. No data is lost.

**Why it stays.** No code was tried. Until its last tick, [a countdown](bug-g17-countdown.md) does what such a loop does: it ticks, and makes no call. Giving up on one before the grace is over loses
the payment of a countdown that is one tick longer. The evidence that [J60](bug-j60-batcher-with-no-timer.md) added does not help, since a countdown gets its order when it starts, from no channel.
Hurrying the ticks would end both soon, but would capture the payment early.

**Test.** `TestIdleLoopThatARequestStartedHoldsNothingUp`, an expected failure.
