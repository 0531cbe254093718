# K14: a record could vanish from the catalog unseen

**Found by** a model reading what the project had admitted.

**How it showed.** By reading.

**Cause.** The scrub took any missing record for one that had been compacted.

**Fix.** In part. Compaction spares a key's newest record, so the scrub takes the loss of one for damage, and the voter recovers.

**Test.** `TestScrubNoticesARecordThatVanishes`.

**Cost and limits.** Still unseen are rot in etcd's own bookkeeping, a record that vanishes before its first scrub, and rot in a record of 0.2 before then.
