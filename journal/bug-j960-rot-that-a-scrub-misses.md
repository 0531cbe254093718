# J960: a voter misses rot in a record that it has only just written (open)

**How it shows.** A bit is flipped in a running voter's database within half a second of the record's write, or up to 10 s in a large one. The record is served and copied as in [J940](bug-j940-rot-in-one-voter-spreads.md). The author of that fix found it.

**Cause.** The checksum is taken at the first scrub, from the database. Such a page is normally still in memory, so this takes bad memory more than a bad disk.

The scrub has other gaps, which no test shows. Until the next one, etcd itself may use a rotten record in a transaction's condition or send it to a follower that is far behind, and a record whose revision has grown passes for a new one.
A member that is restarted just then, for another voter to read its disk, takes the rot for sound.
etcd's own bookkeeping has no checksums at all, and a record that vanishes whole passes for a compacted one.

**Tried.** J940's scrub, and then its check of answers, narrowed it to this. Both work from outside etcd. Checksums made as it writes would need a changed etcd or a new format for every record; neither was built.

**Test.** `TestRecordThatRotsAsItIsWrittenIsNotServed`, an expected failure.
