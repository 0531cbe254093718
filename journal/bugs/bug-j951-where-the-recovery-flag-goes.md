# J951: with two disks lost, nothing said that `--recover-catalog` goes on an empty voter

**How it showed.** A tester gave the flag to the one voter that still had its disk. Its etcd started, and the other two waited for good.

**Cause.** Each voter decides by itself whether enough disks are sound, and the flag speaks only for its own. That is safe, but the messages and documents said "this voter" and "the waiting voter".

**Fix.** Every voter's log, and the documents, say that the flag goes on one whose disk is empty or damaged. Recovery itself is unchanged.

**Test.** `TestIntactVoterSaysWhereTheRecoveryFlagGoes`.
