# J940: rot in one running voter's database was served, and spread to the others

**How it showed.** A tester flipped one bit in a running voter's database. Nodes that read through it lost a function, or exceeded a quota. Restarted one at a time, the other voters copied it, and the function was gone for good.

**Cause.** etcd's database has no checksums. We distrusted it after a stop, but sealed the live file with a fresh hash for checkpoints and for other voters.

**Fix.** etcd never changes a stored record. So a member notes each record's CRC at its first scrub, and compares twice a second, after each copy that it takes, and whenever it sends a client a record.
On a mismatch it logs "is damaged" and ends, and the voter recovers as after a crash. A lone voter does so from its checkpoint and log.

Comparing the voters' hashes was not built: it needs a common revision, a new question between versions and a rule for ties, and a mistake there keeps a healthy catalog down.
A new process has no checksums, so a false alarm here costs one restart.

**Tests.** `TestRotInARunningVoterIsRepairedAndDoesNotSpread`, `TestRottenRecordIsNotServed`.

**Cost.** Each answer's records are encoded once more, and each stored record takes two map entries. Each 8 MiB of database adds half a second between scrubs, up to 10 s. Writes wait while a scrub reads.
With another voter down, a rotten one stops etcd until that is back. No format changes. [J960](bug-j960-rot-that-a-scrub-misses.md) is what remains.

**Second reading.** A tester saw no false alarm and no lost write under heavy writes, compaction, defragmenting, freezes and kills, or with a lone voter or a full database. A restore and an upgrade held, and commands were no slower.
