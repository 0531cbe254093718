# A6: retiring two servers destroyed stored revisions

**How it showed.** Both nodes that stored a revision were drained, stopped and removed. Every command succeeded, and no copy was left.

**Cause.** A drain handed over images and rights, but no stored copies. The keeper counted a draining node's copy and offered it new ones, and `RemoveNode` looked at none.

**Fix.** `Publisher.HandOver` has two nodes in service verify or fetch each kept revision that the node has a file of, and lists them. It first raises the collector's fence, so a deploy
that was promised a copy there chooses again. It reads the list again after each move, which finds a successor that began to drain meanwhile. `node drain` fails unless this succeeds.
A stop tries too, and only warns. Deploys and repairs use a draining node only for want of others. `node remove` refuses a listed node if no node that answers has a copy, short of `--disk-lost`.

**Tests.** `TestEveryNodeIsRetiredAndReplacedUnderLoad`, `TestDrainOutlivesASuccessorThatCrashesAtAnyStep`, `TestStoppingNodeMovesItsStoredCopies`,
`TestLastHolderIsNotRemovedAndALostRevisionGetsNoTraffic`, `TestBothHoldersHandOverAtOnce`, `TestDeployThatSleptThroughADrainChoosesAgain`.
A crash of the draining node is safe because its one write replaces the list after both copies are synced.

**Cost.** A holder's restart now sends its copies, and has the other holder read its own. The old files stay while the revision is kept. In a cluster of two, `node drain` needs `--force`.
`RemoveNodeRequest` has a new field. The simulator's drains move no copies.

**Second reading.** Ran two more cases, now tests: a holder that is killed and wiped at four moments of its drain (`TestHolderThatLosesItsDiskInMidDrainLosesNoRevision`), and all nodes stopped at once (`TestAllNodesThatStopAtOnceKeepEveryRevision`). No revision was lost. By reading, `node remove` still allows one copy to be left, until its keeper makes the second.
