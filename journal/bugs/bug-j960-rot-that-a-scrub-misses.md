# J960: a voter misses rot in a record that it has only just written

**How it shows.** A bit is flipped in a running voter's database within half a second of the record's write, or up to 10 s in a large one. The record is served and copied as in [J940](bug-j940-rot-in-one-voter-spreads.md). The author of that fix found it.

**Cause.** The checksum is taken at the first scrub, from the database. Such a page is normally still in memory, so this takes bad memory more than a bad disk.

**Tried first.** J940's scrub, and then its check of answers, narrowed it to this. Both work from outside etcd, and cannot know what the writer meant.

**Fix** (`catalog/checksum`). The writer puts a CRC-32 of the key and the JSON after each record. A voter checks it in a write that comes in, in a record that its scrub meets for the first time,
and in an answer that goes out. It ends and recovers on a mismatch, as for J940. Every node checks what etcd or a peer gives it, and leaves that server. So an external etcd is covered too.

| Where the checksum goes | Why not |
|---|---|
| A prefix, or an object around the record | 0.2 cannot read it. Checksums would have to wait for the last upgrade, and a node that joins just then races with the switch |
| A field of the record | Counts, names and lists have no fields, and the sum would be over a second encoding |
| A second key | Twice the operations in each transaction, and each read must fetch both |
| **32 tabs and carriage returns after the JSON** | Chosen. JSON ignores them, so there is one way to write, and every version reads it. It costs 32 bytes a record |

Compact JSON has neither byte, so a record from before is told from a damaged one for certain: no flipped bit makes one look like the other.

The first plan let a voter that kept failing start without the check. That was dropped unbuilt: nodes would refuse the record all the same. What could end every voter for good is a
damaged write in the log, so voters refuse that on its way in.

**Limits.**

- A record that an earlier version wrote has only the scrub until it is written again. etcd's own bookkeeping has no checksums, and a record that vanishes whole passes for a compacted one.
- A record that is damaged in every copy makes the catalog unavailable, with an error that names its key, until it is restored. Running nodes keep what they knew.
- 0.2 compares two kinds of record byte for byte. The mark of a removed node therefore has no checksum, and needs none. A node that crashes with permits for a host's connections,
  and comes back as 0.2, does not know them for its own; they stay taken until it is upgraded or removed. That is by reading, and was not run.

**Tests.** `TestRecordThatRotsAsItIsWrittenIsNotServed`, which was the expected failure, `TestEveryFlippedBitIsNoticed`, `TestDamagedRecordIsNeitherWatchedNorRead`,
`TestDamagedRecordIsNotTakenFromAPeer` and `TestVoterRefusesAWriteThatWasDamagedOnItsWay`. [Versions](../decisions/versions.md) has the run beside 0.2.
