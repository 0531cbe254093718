# K46: a scale, stop or drain could take effect with no audit entry

**Found by.** The design's own page admitted it. A model reading the code saw that copies were confirmed early.

**Cause.** These changes have no transaction to carry their entry, and ran while it was only in memory. Another node confirmed its copy
0.5 s before saving it, and a save that failed counted as done. With 2,000 entries waiting, the cluster's own token went on without one.

**Fix.** A scale, stop, drain, resume or rehearsal begins only once etcd or a disk has its entry, and is refused if none has within 10 s.
A copy is confirmed once it is synced. Saving and sharing no longer wait for each other, so one disk that hangs refuses nothing. The
cluster's own token has room for 2,000 entries of its own.

**Tests.** `TestScaleOutBeginsOnlyOnceItsEntryIsKept`, `TestAdoptedEntryIsOnDiskBeforeItIsConfirmed`,
`TestEntriesAreKeptOnlyByOtherNodesWhileTheDiskFailsOrHangs` and `TestNamedTokensLeaveRoomForTheClustersOwn`.

**Cost.** These commands begin one write to etcd later, or 0.5 s later without etcd. That was not measured. Scaling by load does not wait.
