# J110: a loop that reloads and sends lost its queue (open in part)

**How it showed.** One loop reloaded and then sent one order on each tick. As a life ended it lost most of 900, and nothing was counted.

**Cause.** All of a loop's calls of one kind were excused if it made any with no request.

**Fix.** A call is excused only if its loop made that very call with no request, or made calls to the same address that differed each time, as a heartbeat's do. A trial never
gets as far as a statement, so a reloading loop's new statement counts once its answer says that it changed rows. Whatever the calls are, rounds go on while a channel that
requests filled is being emptied, and what is left in it is counted ([J60](bug-j60-batcher-with-no-timer.md)). A job, which gets no last round, is counted if the trial saw it take one of the
program's own locks, and a request has had that lock, and no flush hook since.

**Tests.** `TestLoopThatSendsAsItReloadsIsEmptiedOrCounted`, `TestQueueUnderALockIsEmptiedBesideCallsThatNeedNoRequest`, `TestQueueUnderALockIsStoredBesideAReload`,
`TestWhatARequestSentAndNoRoundGetsOutIsNamed`, `TestJobsBufferUnderALockIsNamed`, and for harmless programs `TestChannelsAndLocksThatHoldNoWorkAreNotCounted`.

**Cost.** By reading: an idle call that changes each time and that no trial sees, such as a heartbeat that writes the time to a database, holds a life for its grace, unless that life's catch-up made it too.
A job that only reads under a `sync.Mutex` that requests take is counted too, and its instance is replaced and not reborn.

**What is left.** No rule without the trial was found. "Rounds until nothing is new" never ends for a heartbeat, and "every loop gets a round" runs a daily settlement at each life's end.
So a buffer that is no channel is still lost unseen if a job looks at it only after a call has succeeded (`TestBufferThatAJobEmptiesAfterASuccessIsEmptiedOrCounted`, an expected failure), as a reload
does with its cache. By reading, it is also if a job's buffer is an atomic or has a lock that a hook or a library made, or if each round sends part of it in a call that looks like the idle one.
A job's buffer is counted at best, and not sent.
