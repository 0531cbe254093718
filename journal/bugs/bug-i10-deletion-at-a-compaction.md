# I10: a node that had been cut off kept a deleted secret

**How it showed.** With an external etcd 3.4, a secret was deleted in the very next write after the last that a node saw, and etcd compacted there. The node came back, and kept the secret.

**Cause.** The node resumed its watch at exactly the compacted revision. etcd 3.4 drops that revision's deletions, and reports no compaction.

**Fix.** Every session reads the fleet's records afresh, and watches from the revision of that read, not the next. This also covers a recovered catalog that has used the same revisions again.

**Test.** `TestDeletionAtACompactedRevisionReachesANodeThatWasAway` runs on the system's etcd, and fails with the old watch.

**Cost.** A node that changes servers reads all of the fleet's records, as it does at its start, and not only what it missed. That was not measured on a large fleet.

**Second reading.** Read, and its test run several times; nothing found. Events of the revision that was read are skipped, so none is applied twice.
