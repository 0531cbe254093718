# D7: large writes left every voter's disk damaged

**How it showed.** Some 40 MB were written within 500 entries, around etcd's own snapshot. After all three voters were killed none could start, and `--recover-catalog` lost a confirmed secret.

**Cause.** A voter starts from our checkpoint and the log after it. Checkpoints are taken by the count of entries, while etcd purged all but five segments behind its own snapshot, which left a gap.

**Fix** (`voter/purge.go`). etcd's purging is off. After each checkpoint the member removes the segments that lie wholly before it, and that etcd has let go of.

**Test.** `TestLogIsPurgedOnlyBehindTheCheckpoint` finds the gap when etcd purges, and also checks that the log still shrinks.

**Cost.** Up to 500 more entries stay on the disk.

**Second reading.** Read, and its test run several times; nothing found. A segment goes only if the next one begins at or before a checkpoint that is already synced.
