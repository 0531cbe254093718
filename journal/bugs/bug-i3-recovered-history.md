# I3: after `--recover-catalog`, nodes that had been away sold a lost release

**How it showed.** Two voters lost their disks and the third had lagged. The operator recovered and deployed again. A site that came back later went on selling the lost release, and never saw the new one.

**Cause.** A node compared only etcd's cluster and revision, which had passed its own by then, and resumed its watch in another history. Revision numbers of functions are given out again there.

**Fix.** Every session first looks for the receipt of the last command that the node saw ([C12](bug-c12-another-catalog.md)), and a recovery begins a new epoch. A node that saw a lost command stops, since
its rights and images belong to the lost history, and follows at its next start with no further flag. One that lost nothing reads the records afresh and carries on.

**Test.** `TestNodeThatWasAwayDuringARecoveryStopsAndThenFollows` fails with the check taken out.

**Cost.** Such a node restarts. So does one that hears of a new epoch from a peer and still has no etcd 16 s later, whether or not it lost anything.

**Second reading.** Run on nine real nodes: a recovery that lost nothing stopped three of the eight that ran, since they heard of the new epoch before etcd answered them. That is [J100](bug-j100-recovery-stops-healthy-nodes.md), and is fixed.
