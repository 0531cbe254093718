# J475: Puma killed all its workers in a clone of a snapshot older than a minute

**Showed.** Each such clone logged "Terminating timed out worker" and started its workers again, which is a cold start without `preload_app!`.
If the application connects as it loads, the deploy took that for a timer's call, and refused it.

**Cause.** The master took the snapshot's age for its workers' silence.

**Fix.** Ruby's agent skips that check for one `worker_timeout` from a clone's birth, as a new master in effect does.

**Test.** `TestPumasWorkersOutliveTheSnapshotsAge`. It was run with Puma 5.6.

**Second reading.** Run: a worker that hangs in a clone is still replaced (`TestWorkersOutliveTheSnapshotsAgeUnlessTheyHang`), and Puma's single mode is unharmed. Puma 8.0's source was read, and has the same method and option.
