# J1160: past `max_age`, replicas with no data joined clones that had it

**Found by.** Two tests of renewals, on a machine with a load of 300.

**Seen.** During an outage of the warm-up's host, the quote was `first nothing`. The logs show that no renewal was published in the
outage.

**Cause.** Inferred from the logs' times: the snapshot had expired, so a new instance was a replica. Its own load failed, and nothing
judged a replica's start.

**Fix.** A replica of a cloned revision is recorded too. It does not serve if it got only failures from a host that answered the
snapshot's start.

**Test.** `TestNoReplicaWithoutDataJoinsTheClonesOfAnExpiredSnapshot`.

**Cost, and what is left.** While an outage outlasts `max_age`, the function cannot grow. A load that fails after the replica is ready
is not seen.
