# J110: a loop that reloads and sends lost its queue

**How it showed.** One loop reloaded and then sent one order on each tick. As a life ended it lost most of 900, and nothing was counted.

**Cause.** All of a loop's calls of one kind were excused if it made any with no request.

**Fix.** A call is excused only if its loop made that very call with no request, or made calls to the same address that differed each time, as a heartbeat's do. A trial never
gets as far as a statement, so a reloading loop's new statement counts once its answer says that it changed rows. Whatever the calls are, rounds go on while a channel that
requests filled is being emptied, and what is left in it is counted ([J60](bug-j60-batcher-with-no-timer.md)). A job, which gets no last round, is counted if the trial saw it take one of the
program's own locks, and a request has had that lock, and no flush hook since.

**Tests.** `TestLoopThatSendsAsItReloadsIsEmptiedOrCounted`, `TestQueueUnderALockIsEmptiedBesideCallsThatNeedNoRequest`, `TestQueueUnderALockIsStoredBesideAReload`,
`TestWhatARequestSentAndNoRoundGetsOutIsNamed`, `TestJobsBufferUnderALockIsNamed`, and for harmless programs `TestChannelsAndLocksThatHoldNoWorkAreNotCounted`.

**Cost.** A deploy or a refresh runs two real rounds of the loops that call with no request, other than jobs. By reading, calls that differ on every round, but did not then, hold a life for its grace.
A job that shares a lock with requests runs as each life ends, with its calls held back; one that writes to a database there is counted, whatever it writes.

**What that left.** No rule without the trial was found. "Rounds until nothing is new" never ends for a heartbeat, and "every loop gets a round" runs a daily settlement at each life's end.
So a buffer that is no channel is still lost unseen if a job looks at it only after a call has succeeded, as a reload
does with its cache. By reading, it is also if a job's buffer is an atomic or has a lock that a hook or a library made, or if each round sends part of it in a call that looks like the idle one.
A job's buffer is counted at best, and not sent.

**Second reading.** Ran two regressions, and fixed both. A heartbeat to a database, or after another call, held each life for its grace, so a deploy now learns such calls from a clone whose calls succeed;
an hourly token that was fetched under a lock counted as cut off, so such a job now gets a round that reaches nobody, and counts only if it tries something new (`TestChannelsAndLocksThatHoldNoWorkAreNotCounted`,
`TestJobThatOnlySharesALockIsNeitherRunNorCounted`). By reading, a job that takes its buffer and gives up when a first call fails is then not counted; no fix for that remainder was found.

**Third reading.** Ran the second fix. The deploy's real rounds lost work, which is fixed ([J380](bug-j380-deploy-drops-claimed-work.md)). The held-back round hides three jobs' buffers: one that gives up when a first call fails, one that only logs its buffer,
and one that sends it in a `GET` like its idle ones. The release before lost all three unseen too; the round stays, since without it every token under a lock counts.

**Second fix.** A life with a loop [is no longer reborn for its garbage](bug-j60-batcher-with-no-timer.md), so a job's buffer is still there for its round (`TestBufferThatNoLastRoundEmptiesOutlastsTheGarbage` has
the three programs of the expected failures, and was seen to fail). A stop loses it, and so does SIGTERM to a server (`TestFunctionDoesWhatTheServerDoes`, run for the first of them). A life that runs out of memory all the same is J60.

**Second reading of that fix.** Ran one of these programs with a request that times out: the buffer was lost, with no count and no log line, where a server keeps it. So the loss is narrowed and not gone.
It is logged now, and [J60](bug-j60-batcher-with-no-timer.md)'s known issue names these buffers (`TestBufferOutlastsARequestThatNeverReturns`, an expected failure).
