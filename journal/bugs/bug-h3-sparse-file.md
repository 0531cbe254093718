# H3: a sparse file made the deploying node run out of memory

**How it showed.** A file of 100 GiB in `/tmp`, with one page in use, took the node past 2 GB within seconds.

**Cause.** Holes were packed as zeros, into a buffer with no bound.

**Fix.** Holes in `/tmp` are kept, in an entry of a new type. In an image's root they are still filled, so a deploy is refused if the lengths of what was written there pass `memory_limit_mb`.

**Test.** `TestHolesInTmpTakeNoRoom` and `TestHolesInAnImagesRootCountAgainstTheLimit`.

**Cost and limits.** Earlier versions refuse to unpack a snapshot with holes in `/tmp`, and say that the entry is of an unknown kind. Their own snapshots are read as before.

**Second reading.** Ran servers with a mapped file of 10 GiB in `/dev/shm`, a preallocated file with two names and one that is all hole, as folders and as images; their clones read the same bytes.
