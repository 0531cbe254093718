# Measurements

These figures are of the commits that each page names. [docs/performance.md](../../docs/performance.md) has the present ones.

- [c10dbb62](c10dbb62.md): the on-sale and the burst at 0.2.0
- [cost-of-fixes](../cost-of-fixes.md): 0.2 before and after its bugs were fixed
- [performance-0.1-and-0.2](performance-0.1-and-0.2.md): every policy and target of 0.1, the simulator, and 32 machines with standby
- [performance-fleet](performance-fleet.md): 0.1 on up to 320 machines
- [performance-first-fleets](performance-first-fleets.md): the fleets before those
- [reports/fleet](reports/fleet/): the reports of the runs on many machines, and the simulator's costs for them

## forktree beside its peers

Only Knative's decider was run. The other rows are from those systems' documents and papers.

| | Reacts in | A new instance |
|---|---|---|
| forktree, with `clone:` | tens of milliseconds, on the slope of demand | is cloned from a running fleet's memory |
| Knative | 2 s ticks over a 6 s window | starts cold |
| Lambda SnapStart | per request, at up to 1,000 instances in 10 s | is restored from a snapshot in storage |
| MITOSIS | (a fork mechanism, not an autoscaler) | is forked over RDMA, and dies with its parent |
