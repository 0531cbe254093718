# J1030: a Volume under `scratch_volumes` stays read-only if it lies inside another Volume

Found by a model testing programs and connectors from outside.

**How it showed.** A container image has the Volumes `/data` and `/data/cache`, and the manifest says `scratch_volumes: [/data/cache]`. The deploy passes, and a
request that writes `/data/cache/page` gets "read-only file system". Without the Volume `/data` it succeeds.

**The promise.** `scratch_volumes` makes a Volume writable.

**Cause.** `lastingVolumes` (internal/runtime/process/volumes.go) only leaves a scratch Volume off the list of mounts. So it is part of the outer one's, which
`volume.seal` (warden/volume.go) makes read-only.

**Fix.** Such a Volume is a mount of its own, which is never sealed. That includes those that are always scratch, such as `/var/cache` in `/var`. A deploy judges a
written file by the innermost Volume that holds it. Clones need a new snapshot for this.

**Test.** `TestScratchVolumeInsideAnotherIsWritable`.
