# J1364: a stop loses requests, because each slow successor is given up after 10 s

Found at 0632ee54 by a model trying to break the fixes. It came with the fix of [N2](bug-n2-a-hung-start-stood-for-the-min.md).

**How it showed.** Four nodes run one replica of a Node.js server with `quota: 2`, which reads from a host before it listens. Let that
host take 16 s to answer, and send SIGTERM to the replica's node. It stops after its `--drain-timeout` of 30 s, with no successor ready.
Requests then got 429 for 15 s in one run, and for 5 s in the other. At a219218a the node stops after 17 s, and none of 183 is lost.
None is lost with a delay of 7 s either, or with a quota of 16.

**Promise.** A stop loses no request if the quota allows a successor, others have room, and `--drain-timeout` is above the slowest start.

**Cause,** by reading. The successor has the only spare right, so `tendOverdue` gives it up for a trial. The right moves to another node.
`givenUp`, which doubles the patience, is each node's own, so that node waits only 10 s too. More nodes should make it last longer.
See also [J1361](bug-j1361-slow-starts-are-all-given-up.md).

**Fix.** A start is no longer given up to make a place for another, nor while no instance is ready.

**Test.** `TestStartThatIsOnlySlowGetsItsTimeAtAFullQuota`.
A stop also waits for a successor that is overdue, which `TestDrainWaitsForASuccessorThatIsOverdue` shows.
