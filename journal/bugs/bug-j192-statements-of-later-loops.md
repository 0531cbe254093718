# J192: a reload's statements hid those of other loops

**How it shows.** One loop reloaded from a database, and another, which a `sync.Once` had started, stored one sale on each tick. Of 15 sales 3 were stored, and nothing was counted.

**Cause.** All statements from goroutines that are not in the snapshot counted as one loop's ([G2](bug-g2-worker-with-a-ticker.md)), and so as the reload's.

**Fix.** A loop that `sdk.AfterClone` or a `sync.Once` starts is known by where it began, as it is for its HTTP calls. So a hook's daily job on a database also counts as [a job](bug-j113-jobs-ran-as-each-life-ended.md).

**Tests.** `TestReloadsStatementsDoNotHideThoseOfALoopThatBeganLater`, which failed before, and passed once with a pgxpool for the reloads too. `TestReloadsStatementsDoNotHideThoseOfALoopsGoroutines` was an expected failure.

**What that left.** The goroutines that a loop starts are still all alike, since a pool connects in such ones. By reading, so are a hook's loops that share a helper; if one of them reloads, another whose rounds are over 30 minutes apart is now taken for a job, and gets no last round.

**Second reading.** Ran the last case, an hourly batcher beside a reload: it lost none of 15 sales unseen before this fix, and now stores none, with nothing counted (known issue J204). With this fix and the one before it undone, both older cases of the changed shop still fail, so they are as strict.

The fix stays although it caused J204: both lose data, but J204 needs rounds over 30 minutes apart and a shared helper, and this bug needed neither.

**Second fix.** A loop's goroutines now inherit its name ([J204](bug-j204-loops-that-share-a-helper.md)), so a pool's connecting is traced to the loop that asked, and no statement hides another loop's.
`TestReloadsStatementsDoNotHideThoseOfALoopsGoroutines` now asks for all 15 rows, and `TestQueueUnderALockIsStoredBesideAReload` does so with no channel.

**Third reading.** Ran pgxpool workers, a batcher, and a loop that reloads and stores one sale a round: 15 of 15 each, where the last stored 1 before. A heartbeat's statements held each life for its grace, which is fixed with [J110](bug-j110-loop-that-reloads-and-sends.md).
