# O4: a Go clone that reloaded its table ran out of memory

**Found by** a model testing the fork's memory from outside, under stress.

**How it showed.** A request dropped a list of 49 MB and built it again, under a limit of 84 MB. About one clone in fifteen crashed,
and no replica. Under 68 MB, 24 of 25 did.

**Cause.** Go lets a goroutine allocate in proportion to the marking that it has done, at a rate that comes from the work that it
expects. A clone's first cycle expects almost none, so one assist bought more than there was room. With one thread no background worker
ended the cycle, and the snapshot's dead list is freed only by a later one.

**Fix.** Once a cycle has passed its goal, and half of the room that was left, bought allocation no longer counts (`noteLag`). So each
allocation marks until the cycle ends. Under six limits from 68 to 96 MB, 0 of 150 clones crashed or asked to be replaced, against 61
that crashed before.

**Test.** `TestCloneReloadsAListThatTakesMostOfItsMemory`, which fails without the fix.

**Cost, and what failed.** A request that is short of room pays for the rest of a cycle. With ample room nothing changes. It takes a
new deploy.
