# F3: an old snapshot's clones could not start

**Showed.** `@fastify/under-pressure` took the snapshot's age for lag of its event loop, and answered 503 until its next reading. At an age of 110 s no clone started.

**Cause.** `prove` spent its five tries within a few milliseconds.

**Fix.** A clone is [waited for at `ready`](bug-f11-clone-that-is-not-ready.md). A server's failed samples are spread over 3 s, for one whose `ready` is exempt from the shedding.
The trial clone that is a month old is asked at `ready` too, unless it has hosts or a hook, which are withheld from it, and the deploy warns if it stays out of service.

**Tests.** `TestCloneServesOnlyOnceItSaysThatItIsReady`, `TestDeployWarnsOfAnOldCloneThatIsNeverReady`.

**Cost.** Such a clone starts as late as its next reading. A server that sheds buyers while both `ready` and the sample pass still answers them with its own 503, as it would after a pause of its machine.

**Second reading.** Only read. Nothing was found.
