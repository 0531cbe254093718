# J1880: a replica that starts during an outage answers without its data

Open in part. Found by a model putting back tests that fixes had weakened.

**How it showed.** A server with no `clone:` loads a price as it starts, and carries on if that fails. Its host began to answer 503, and
`scale shop 6` reported six ready instances. Then 100 of 100 quotes had no price, although the first replica had one. A pause of that
replica's node for 0.9 s also had another started, for about a second; the planner kept the older one. Tests of rotations had met such a
replica by chance, and ab26b1df had pinned their instance.

**Cause.** A start is [judged](bug-j1160-replica-without-data-past-max-age.md) only if the replica stands in for a clone or tries a new
secret. Any other serves once it answers `ready` and the sample.

**What was tried.** Every replica's start was judged, by removing that condition from `runtime.Set.Start`. A server that only greets
a second host at start-up then could not grow while that host gave 503: `scale shop 2` failed after 25 s, with one instance. So an outage
of a collector would stop a sale of a correct program under the default manifest, as in [J1728](bug-j1728-failed-heartbeat-stops-all-clones.md).
The change was dropped.

**Fix.** Such a replica is [refused if its sample shows the loss, and otherwise replaced once the host is back](../decisions/starts-during-an-outage.md).

**What stays.** With a sample that does not show the data, the node sees the same of both servers while the host is down.
`TestReplicasThatStartedWithoutTheirDataAreReplacedOnceItIsBack` has that as its expected failure.
