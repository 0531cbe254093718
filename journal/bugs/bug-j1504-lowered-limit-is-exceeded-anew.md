# J1504: a host that is within a lowered `connection_limits` is then given more connections than it allows

**Found by** a model checking the promises from outside, at 675cce2a.

**How it showed.** A server kept 8 connections to a host under a limit of 100. A second server, on another node, limited that host
to 10 and asked for 10. The host then had 17, with no fault.

**Cause.** Permits have numbers, drawn at random below the limit. The second node took every free number below 10, and did not count
other nodes' permits above it.

**Fix.** Every permit counts, whatever its number. Only the lowest free numbers may be taken, and just enough of them to reach the
limit, so nodes that ask together cannot pass it. A node opens no connection under as many of its permits as the fleet has too many.
Connections that were already waiting get the lower limit too. The permits of removed nodes are deleted once they are in the way.

**Test.** `TestLoweredLimitCountsWhatOtherNodesOpenedBefore`.

**Cost.** Freeing a removed node's permits takes one more write. A node of a219218a still counts in the old way.
