# J978: a hold from an outage of etcd is not recorded if its node restarts (open)

**How it shows.** A `scale` is confirmed without etcd, and the node that took it restarts before etcd is back. Other nodes keep the hold, but the catalog never gets it, so it would not outlast a restart of them all.
The tester who found [J973](bug-j973-hold-from-a-long-outage.md) foresaw it.

**Why it is open.** Only that node has the whole request. The lead would have to record any hold that the catalog lacks, which was not built.

**Test.** `TestHoldIsRecordedThoughItsNodeRestartsBeforeEtcdIsBack`, an expected failure.
