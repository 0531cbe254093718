# D12: nodes stopped following the catalog when their voter's disk hung

**How it showed.** A follower's `fdatasync` never returned. A minute after a confirmed rollback, the nodes that used that voter still sold the withdrawn release, with nothing logged.

**Cause.** A session's probe is a serializable read, which such a member answers from its past, and a watch that delivers nothing looks like a quiet catalog.

**Fix** (`catalog/audit.go`). Every two seconds a session makes a linearizable read of the last command. A stuck member cannot answer, and the node moves on to another. It also does if the read
shows a command that the watch has not delivered eight seconds later.

**Test.** `TestIdleNodeLeavesAServerThatHasFallenSilent` imitates both faults in front of a real etcd, and fails without the audit.

**Cost.** One linearizable read for each node every two seconds, which would be 400 a second for 800 nodes; not measured. A node can be some four seconds behind, or about twelve if only its watch stalls.

**Second reading.** Read, and its test run several times, also with the race detector; nothing found. The audit looks only for commands, so a watch that stalls while only scale requests or rights change is noticed at the next command.
