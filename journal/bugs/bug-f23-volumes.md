# F23: what a clone wrote in an image's Volume was lost

**Seen.** An order in SQLite under the Volume `/data` was confirmed, and gone once the function had been idle.

**Cause.** `Config.Volumes` was ignored.

**Fix.** A clone's files cannot last, so the write fails instead: each Volume is mounted read-only in clones, and the deploy warns. A server that is seen to write
there (by the sample, an open file or a SQLite database) is refused. `scratch_volumes` excuses a Volume by name. Refusing every image with a Volume would have
turned away the many that inherit one and never write in it. `/tmp`, `/var/tmp`, `/var/cache` and `/run` count as scratch.

**Test.** `TestNothingWrittenInAVolumeIsLostUnasked`, with the same server under `scratch_volumes`.

**Cost, and what is left.** `image.json` in a snapshot has a further field. A snapshot from before leaves Volumes writable; deploy again. Files outside
Volumes are as short-lived as a container's, and are still only warned of.

**Second reading.** Ran the reproduction, in which the order fails and is not confirmed. A snapshot from before does not list its Volumes and still loses the write, which is open as J151. By reading, a scratch Volume inside another Volume stays read-only unless that is listed too.
