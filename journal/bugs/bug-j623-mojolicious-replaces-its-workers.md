# J623: Mojolicious replaced its workers in a clone of an old snapshot

**Showed.** As part of [J476](bug-j476-other-pools-chores.md): each worker freed its prepared statements as it left, and under TLS the deploy took that for a timer's call.

**Cause.** The manager took the snapshot's age for its workers' silence, as Puma did in [J475](bug-j475-puma-kills-its-workers.md).

**Fix.** Perl's agent counts their silence from the clone's birth.

**Test.** `TestWorkersOutliveTheSnapshotsAgeUnlessTheyHang`. On a cluster, the prefork server with Mojo::Pg under TLS deploys with no extra line.

**Cost.** It relies on the manager's private `_wait`. Without that method, nothing is changed.

**Second reading.** A tester ran the prefork server under `perl -w`, and Hypnotoad, on a cluster. Clones of snapshots that were several times older than the heartbeat's limit kept the parent's workers. Nothing was found.
