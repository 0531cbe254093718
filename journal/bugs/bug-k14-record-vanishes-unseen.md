# K14: a record could vanish from the catalog unseen

**Found by** a model reading what the project had admitted.

**How it showed.** By reading.

**Cause.** The scrub took any missing record for one that had been compacted, and did not look at etcd's own records.

**Fix.** Each scrub, and so each checkpoint, must find every key's newest record that etcd's index in memory has. It also checks the
members, the voters, alarms, leases and the revision of compaction against what they must be, and a checkpoint's position against the
log's. On any difference the voter recovers. A copy that was taken while a leader's database replaced the member's is taken again,
since by reading, etcd could stamp the old one with the new position.

**Test.** `TestScrubNoticesDamageThatNoChecksumCovers`.

**Cost and limits.** Each scrub lists all keys once more. etcd's version strings and its unused accounts are not checked. Nor is the value of
a record of 0.2, between its start from a hashed checkpoint and the scrub that follows at once.
