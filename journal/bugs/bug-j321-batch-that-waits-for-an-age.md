# J321: a batch that waits for an age was lost

**How it showed.** A loop looked at its batch ten times a second, and sent it once it was a second old, as log shippers do. None of 15 orders was sent as the life ended. If the batch was under a lock, nothing was counted either.

**Cause.** The last round came at once, found the batch too young, and made no call. That was taken for an empty buffer.

**Fix.** A loop whose last round made no call, and that makes none when idle, gets three more, after 10, 30 and 70% of the grace. [The waits take no time](bug-j111-loop-that-a-request-starts.md) unless
they lead to a call, so a life with nothing to send is still reborn in place.

**Tests.** `TestBatchThatWaitsForAnAgeIsSent`, which failed before, and `TestLifeWhoseLoopsHoldNothingIsRebornInPlace`.

**Cost.** Three more rounds of each such loop, a cache's janitor too, as each life ends. A life with such a batch waits for it, and is replaced.

**What that left.** A greater age. Its call could not leave in time, and its loop does what a janitor does. By reading, so too for a loop
that sends on only every fifth round or fewer, or that also calls when idle. A batch that came through a channel is counted in these cases.

**Second reading.** Ran a loop that counts four ticks of a minute: the extra rounds make it call early ([J381](bug-j381-loop-that-counts-its-ticks.md)).

**Second fix.** A life with a loop [is no longer reborn for its garbage](bug-j60-batcher-with-no-timer.md), so the batch reaches its age (`TestBufferThatNoLastRoundEmptiesOutlastsTheGarbage`, seen to fail).
A stop loses it, and so does SIGTERM to a server (`TestFunctionDoesWhatTheServerDoes`). A life that runs out of memory all the same is J60.

**Second reading of that fix.** Ran this program with a request that times out: the buffer was lost, with no count and no log line, where a server keeps it. So the loss is narrowed and not gone.
It is logged now, and [J60](bug-j60-batcher-with-no-timer.md)'s known issue names these buffers (`TestBufferOutlastsARequestThatNeverReturns`, an expected failure).
