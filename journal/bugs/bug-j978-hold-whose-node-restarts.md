# J978: a hold from an outage of etcd is not recorded if its node restarts

**How it shows.** A `scale` is confirmed without etcd, and the node that took it restarts before etcd is back. Other nodes keep the hold, but the catalog never gets it, so it would not outlast a restart of them all.
The tester who found [J973](bug-j973-hold-from-a-long-outage.md) foresaw it.

**Fix** (`node/unrecorded.go`). Holds now carry their request's id. Once a second, while etcd answers, the lead looks for holds that the catalog lacks, and records those that it has missed twice.
The pause leaves the first turn to the request's own node. The record is an open request with the time that the hold has left, so the lead sees it to a result as it does any whose node has died.

**Limit.** That result is the lead's finding after the outage, and may differ from the one that the client was given. A hold that had ended, or came through a node of 0.2, is recorded under a new id.

**Test.** `TestHoldIsRecordedThoughItsNodeRestartsBeforeEtcdIsBack`, which was the expected failure. It now also restarts every node, and wants the hold back.
