# J2260: etcd's process misses the race detector's options

Found by a model that ran the tests on crowded cores. It is what remained of [J2180](bug-j2180-race-detector-stalls-the-depots-tests.md), and touches
only builds with the race detector.

**How it showed.** `TestLogIsPurgedOnlyBehindTheCheckpoint` failed with "etcdserver: request timed out", among its 300 writes of 256 KiB.

**Cause.** A member inherits no variable, so it lacked `GORACE`, and mapped the detector's records afresh for each such buffer.

**Fix.** It gets `GORACE`. No test, limit or workload changed.

| Those writes, on two cores, both builds at once | Before | After |
|---|---|---|
| Page faults of the member, up to their end | 809,000 to 846,000 | 186,000 to 211,000 |
| Beside 6 busy loops: all writes | 9.3, 11.6, 8.1 s | 5.7, 5.5, 7.0 s |
| Beside 6 busy loops: the slowest | 4.1, 3.7, 2.6 s | 2.1, 2.1, 2.6 s |
| Beside 18 busy loops: the slowest | 6.3 s | 3.8 s |
| Beside 28 busy loops: writes that timed out | 0, 25 | 6, 0 |

**Limit.** etcd gives a write 6 s. With ten or more busy loops for each core, the test still fails at times.

**Test.** `TestMemberInheritsTheRaceDetectorsOptionsAndNothingElse`.
