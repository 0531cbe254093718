# J821: calls that wait for MaxConnsPerHost are not counted when they are cut off (open)

**How it showed.** A handler left 60 calls of half a second to a transport with a bound of one, and a deploy followed. 23 arrived within `grace`, and the log named one open call. Found by a tester of [J750](bug-j750-settings-for-connections-dropped.md)'s second fix.

**Cause.** That fix keeps the bound, which had been ignored. A call that waits for it is only a parked goroutine, and those are not counted.

**Why it is open.** No fix was tried, for lack of time. A server that is stopped loses those calls too, and the cut is logged, so the bound was kept.

**Test.** `TestCallsThatWaitForTheirBoundAreCountedWhenCutOff`, an expected failure.
