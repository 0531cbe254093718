# A4: release commands reported success while a replaced revision still sold

**How it showed.** `rollback`, `traffic`, `deploy` and `snapshot` ended well and said nothing, though a node was cut off and went on selling;
or ran a revision so old that it was no longer listed; or had not heard yet, and started an old instance afterwards. And a `rollback` that
had taken effect could end with only "no node of the cluster answers".

**Cause.** The commands counted ready instances of the kept revisions, on the nodes that answered. Silence counted as none.

**Fix.** Each node reports which write of the function's record it goes by, and every snapshot that it could still give a request: its
instances, starting ones too, and what it forks from. `api/laggard.go` compares that with the catalog, and lists the nodes that are behind, serve
something else, or are silent. The commands wait for that list, and print it, as do `revisions` and `status`. A silent node is harmless only if
the ledger shows that it has none of the function's rights. An error during the wait no longer ends it, and the last one says that the change is recorded.

**Cost.** While a dead node holds rights, `rollback` and `traffic` take effect, wait out `--wait` and fail; `deploy` and `snapshot` take 5 s longer and
warn. Removing or fencing the node ends that. The API has new fields (`laggards`, `heard`, `serves`). A node of an older version is judged by its
instances and its catalog revision. `status` names a node that is behind, but does not fail for it, since every release has such nodes for a moment.

**Tests.** `TestCommandsNameASilentNodeThatMayStillSell` and `TestNodeThatRefreshesOutpaceIsNamedAndThenForwards` fail without the fix.
`TestNodeIsALaggardUntilItHasHeardAndServesNothingElse` and `TestWaitForAMoveOutlastsNodesThatDoNotAnswer` cover the new code for the other two
ways, which were not staged on a cluster. The cases that first showed the bug were rerun, and pass.

**Second reading.** Run: 36 `traffic` commands on six nodes under load, while nodes were paused, killed and restarted; none of the 7,000 answers that followed a success came from a replaced revision. Idle, drained and stopped nodes, a 0% side and nodes of the last development version failed no command wrongly. A node that answers but has not heard was staged only as an old version that could not read the record; `rollback` named it and failed.
