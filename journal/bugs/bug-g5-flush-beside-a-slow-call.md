# G5: one slow call kept OnFlush from running

**How it showed.** With one analytics call stalled at a release, none of 100 buffered orders was flushed.

**Cause.** Each step of an ending waited for the whole program to rest, and the hooks came last.

**Fix.** At a tenth and at eight tenths of the grace, a timer starts the hooks and the loops' last round without waiting for anything. It
passes over a hook that has not returned from the time before, so one stuck hook does not hold up the next.

**Tests.** `TestBuffersAreEmptiedBesideWhatIsStuck`.

**Cost and limits.** A hook may now run beside other work, and more often. A goroutine that spins without calling a function still stops
everything; that is counted as cut off.

**Second reading.** Read the code, and ran its test and the reproduction; found nothing.
