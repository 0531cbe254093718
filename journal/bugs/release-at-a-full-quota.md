# A release at a full quota ended every replica at once

Three replicas that take 3 s to start filled a quota of 3, one on each node. At a release no node had a right for a successor, so
all ended their only instance after the same notice.

The lead now counts what would still serve if every node went ahead, and asks as many nodes with a single instance to stay as keep
half. It is advice: a node stays for at most 12 s and two starts, and an older node ignores it. Clones do not stay.

| Refused, of 200 requests at 10 a second | Runs |
|---|---|
| Before | 22, 23, 21 |
| The first version, 31861b5b | 0, 0, 0 |
| The last, 52731900 | 0 |

These are three nodes as processes on one crowded machine. The release takes one start longer.

Two versions failed `TestReleaseAtAFullQuotaKeepsHalfOfTheReplicas`, with 3 of 8 ready. In 31861b5b any node could be chosen, though
only a last replica stays. In f16164ed a node with one ready and one starting counted as having a single instance, and took the
place of one that then ended its own.

Holding whole nodes with several replicas was not built. They replace one at a time already, and waiting would take them nearer to
the limit at which a replaced revision is stopped outright.
