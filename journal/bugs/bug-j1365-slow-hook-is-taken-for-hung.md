# J1365: a clone whose hook always takes over 10 s is given up as hung

Found at 0632ee54 by a model trying to break the fixes. It came with the fix of [N2](bug-n2-a-hung-start-stood-for-the-min.md).

**How it showed.** No fault is needed. On four nodes, deploy a Node.js server with `clone: true`, `timeout: 30s`, `quota: 1` and `min: 1`,
whose `after_clone` takes 15 s. Its start is killed on one node and then on another. The first instance is ready after 34 and 38 s,
in 2 runs of 2. That takes 17 s at a219218a, and 9 s with a hook of 7 s.

With a hook of 18 s and `quota: 6`, `forktree scale shop 6` failed with 3 of 6 in its one run. At a219218a it succeeded in 18.2 s.

**Promise.** A start is overdue only after five times the usual time.

**Cause.** `expectStarts` in `internal/plan/instances/pool.go` takes a time from the deploy only for replicas. So a node that has yet to
finish a clone allows 10 s. Each node then learns that for itself, as in [J1364](bug-j1364-stop-gives-up-slow-successors.md).

**Fix.** A start is no longer given up to make a place for another, nor while no instance is ready.

**Test.** `TestStartThatIsOnlySlowGetsItsTimeAtAFullQuota`.
