# S7: `/tmp` took only 65,536 files

**Found by** a model testing ordinary servers from outside.

**How it showed.** After 70,000 sessions PHP could make no more, with 255 of 2,048 MB used, and the instance stayed in service.

**Cause.** The number of inodes was fixed, and they did not count as memory.

**Fix.** Each file counts as 1 KB, and the number follows from `memory_limit_mb`, also for a container image's root. So an instance is
replaced before it is full.

**Test.** `TestOnlyItsMemoryBoundsAServersFiles`.

**Cost, and what failed.** A server with very many files is weighed that much heavier.
