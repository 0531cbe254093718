# J1551: a drain ends the main revision's last replica, and a canary of 5% gets every buyer

Found at 675cce2a by a model testing the operator's tools from outside.

**How it showed.** On four nodes, revision 1 of a server exits unless a host answers at start-up. Revision 2 needs no host, and has
`--traffic 5`. Stop the host, and drain the node of revision 1's replica. The command succeeds after about 6 s. For the next 40 s
the canary gave 363 of 363 answers, and `status` exited with 0. 2 runs of 2. With no split the drain fails and keeps the replica.
With the host up the canary gets 17 of 370.

**Promise.** `node drain` ends no instance while its successors fail to start. `status` fails if the cluster needs attention.

**Cause.** `Relief.Check` and `Outlook.SuccessorsFail` in `internal/plan/relief.go` count a function's instances over both
revisions, so the canary's passes for the successor. `shortOfInstances` in `internal/control/api/shortfall.go` counts the same way.

**Fix.** Nodes report their canaries, and those alone relieve no draining node. `status` fails if only the canary runs, and a start
has failed.

**Test.** `TestDrainKeepsTheMainRevisionsLastReplicaIfNoOtherStarts`.
