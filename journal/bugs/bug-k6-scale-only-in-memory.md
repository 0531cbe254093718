# K6: a scale that was confirmed without etcd was forgotten

**Found by** a model checking the fixes of 0.3.

**How it showed.** Two of three voters were killed, and `scale shop 4 --hold 1h` succeeded. After a restart of all nodes there was one instance.

**Cause.** Until etcd had it, the hold was only in memory. It had been argued that nothing could be done, but nodes have disks.

**Fix.** `catalog/spool.go`. A request that etcd has not taken within 0.2 s is synced to the disks of its node and of up to three others before it is answered. Each records it once etcd is back, with the time that it has left, unless its function has been deleted since.

**Test.** `TestHoldConfirmedWithoutEtcdOutlastsARestartOfAllAndTheLossOfItsNodesDisk`.

**Cost and limits.** Without etcd an answer takes 0.2 s and a sync at least, and up to 4.2 s if disks hang. The instances do not wait for that.
