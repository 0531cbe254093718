# J821: calls that wait for MaxConnsPerHost were not counted when they were cut off

**How it showed.** A handler left 60 calls of half a second to a transport with a bound of one, and a deploy followed. 23 arrived within `grace`, and the log named one open call. Found by a tester of [J750](bug-j750-settings-for-connections-dropped.md)'s second fix.

**Cause.** That fix keeps the bound, which had been ignored. A call that waits for it is only a parked goroutine, and those are not counted.

**Fix.** The report of what was cut off now counts the calls that wait for that bound, and those that wait for one of a host's 64 slots, which it had missed too: `3 x call (2 not yet sent)`.
They are still lost, as on a server that is stopped. A goroutine that waits inside a library, as for a pool's connection, has made no call yet and is not counted.

**Test.** `TestCallsThatWaitForTheirBoundAreCountedWhenCutOff`, which was an expected failure, and has a second case for the slots.

**Cost.** None while a life serves. It needs a new build.

**Second reading.** A tester only read the change, and found nothing.
