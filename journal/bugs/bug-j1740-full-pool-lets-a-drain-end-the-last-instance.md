# J1740: a drain ends the last instance though its successors fail, if its pool has all of `connection_limits`

Found by a model testing the fixes from outside. It is a regression. Three nodes run one Node.js replica, with `quota: 6`. Its
start reads prices from one host, and then opens a connection to another, whose limit is 4. Its pool has grown to those 4. While the
prices' host answers 500, run `forktree node drain` on its node. The command prints "Drained" and exits with 0. No instance is left, and
every buyer gets 429: 2 of 2 runs at 8c0938d9. With a limit of 40, or at 675cce2a, the drain fails and the replica sells on.

**Promise.** "`node drain` ends no instance while its successors fail to start" (docs/operations.md).

**Cause,** by reading. `watchPermits` (internal/node/successors.go) takes an instance to be in the way if successors are late and no permit
is free. That overrides `Irreplaceable`, though these successors exit before they ask for a permit. Since 495be3d3 a pool that opens only
after the start is spared, which had failed in 3 of 3 runs.

**Fix.** J1045's fix is undone.

**Test.** `TestDrainKeepsAnInstanceWithPermitsThatItsFailingSuccessorsNeverReach`.
