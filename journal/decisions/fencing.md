# Taking a dead node's rights

**Problem.** Only its holder can give a right up, so a dead node strands its share. With a third of nine nodes lost at a full
quota, 8 to 9.5% of the load was lost until somebody ran `node remove`.

| Option | |
|---|---|
| Leases, after which a node ends its own instances | Trusts clocks, and a frozen node ends nothing. Not built. |
| Spare rights above the quota | Breaks the promise whenever the node was only cut off. Not built. |
| **Run the operator's command, which makes the death certain** | As cluster managers do for shared disks. Time decides only when to try. |

## Why the quota holds

The lead reads the node's incarnation, which is the revision of the key that each of its processes writes on joining. It then runs
the command, and takes the rights in a transaction that requires the same incarnation. The command's success shows that this
process is gone, and a later one fails the transaction. Two leads, a slow command or a lead that dies halfway only cost time.

A fenced node stays a member, marked as fenced, so that `status` still shows a machine that wants attention. The ledger refuses gifts to it.
Joining again clears the mark.

## When the command is kept away

None of this is needed for the quota. It is in `plan/fencing`, and protects sales.

- **Silence from afar proves nothing.** A site that is cut off and selling looks just like a dead one. So a node of the same site must have
  found the gateway silent, or the machine itself must refuse both ports. For a whole silent site there is a second command, which only looks.
- **A voter** is fenced only while the other two answer and one of them leads.
- **No more nodes than demand needs**, the largest holders first. While demand needs none, the lead still probes every 5 s, so that a spike does
  not have to wait out the silence.
- A node counts as alive from the moment that its peer port is open. A voter may take ten seconds more to open its gateway.

## The model

`test/model/ledger.pml` has parcels, gifts, late and repeated transactions, lagging views, crashes, starts on any disk, fencing and a quota that falls
and rises. Spin searches every interleaving within a budget, with a quota of two. It found no flaw in the ledger as it was.

| Nodes | Gifts | Resent | Crashes | Fences | Deploys | States |
|---|---|---|---|---|---|---|
| 2 | 1 | 1 | 1 | 1 | 1 | 3.1 million |
| 2 | 2 | 1 | 1 | 0 | 2 | 0.9 million |
| 3 | 1 | 0 | 0 | 1 | 1 | 0.2 million |

`go test ./test/model -deep` adds larger budgets. Each of twelve planted flaws removes one safeguard that the code has, and each is found, in 28 to
700,000 states. etcd is one copy of the truth in the model, so the [recovery of its voters](etcd-recovery.md) is assumed and not proved. Nothing
ties the model to the code but its comments, and the tests of the same cases in `internal/catalog`.

## Measurements

`forktree bench scenarios/lost-third-9.yaml` freezes a third of nine nodes at a full quota, one of them a voter. Real processes, seeds 1 to 5, on a 32-core
machine that other work kept 80 to 100% busy. No promise was broken in any run.

| Lost, in percent | From 10 s after the failure | From 5 s |
|---|---|---|
| No fencing, one run | 29.5 | 28.9 |
| First batch | 0, 0, 0, 0, 0 | 0.5, 0.2, 3.2, 2.2, 0.7 |
| Second, stopped after four; load average 250 to 340 | 11, 25, 0.01, 31 | 15, 25, 1.5, 31 |
| Third | 0, 0, 0, 0, 56 | 0, 0, 3.1, 2.6, 45 |

The runs that missed lost requests before the failure too, or had all 28 instances back within 7 s and then served too slowly on a machine at 100%. We take that for
a shortage of CPU, and have not shown it on a quiet machine. The command starts 4.0 to 5.5 s after the failure, of which 3 s are `--fence-after`, and
the rights are running about a second later. So 5 s is met only sometimes. In the first batch the harness also powered nodes off one at a time.

In a soak with a patience of 1 s, one command of six hit a node that had been restarted 50 ms before. No check can close that gap. It costs a second restart.

## Simulated schedules

`TestRandomFaultSchedulesWithFencingAndDrains` adds fencing, drains and failures at a full quota to the random schedules. We ran 64,000 seeds: 13,799 had a fenced
node and 38,236 a drained one. None exceeded the quota, or fenced a node that was selling or that etcd needed. Three failed otherwise:

- **Seed 3583, mended.** A third release came before any instance of the second had started. The node dropped the second's image, which its pool still
  forked from. Every fork then failed, and the node stayed on the first release for good.
- **Seeds 41404 and 58830, mended.** A partition held a node's reports back, for 3.4 and 1.3 s. When it healed, the planner took the oldest for new, and ended an
  automatic scale-out as ready on instances that were gone. Doubting the first report of a node that the planner had missed did not mend it, as a whole backlog
  arrives. But nodes already echo the open scale-out, and a report that does so was written after it began. Only those count now. It takes no clock and no new
  message, and a result may come one report later: 25 ms, or 0.5 s from a node that has no buyers of its own. 58830 is kept in `testdata/failed`. Other changes had
  moved 41404 off the case, so it was not replayed.

## Why it began late

On machines the command began 3.4 s after a site was killed, for a patience of 1 s. Twelve real nodes on ten cores did the same: with 40 ms
requests, a quota of 60 and the lead in the dead site, it began 3.2 s after the new lead took over. Nothing was stuck. These waits follow
each other in the code, and add up to that:

| Wait | Was | Now |
|---|---|---|
| The new lead gathers reports, and its own node hears the count | 0.4 s | the same |
| Rights may only be changing hands | 0.4 s, and up to 2 s if they had just been | none, if nodes have stopped reporting |
| The patience, and the next round of probes | 1.2 s; three rounds, which take 3 s if the ports are silent | 0.2 s; two rounds |
| The last look before powering off | 1 s more | it is the patience's last second |
| The command began, after the new lead took over | 3.2 s | 1.7 s |
| Lost, in one run each | 6.4% | 2.9% |

No command starts before the patience is over, and the last look counts as the third probe. It has its own guard against a frozen lead.
A round that finds etcd electing is made again at the next look. When to probe is now `fencing.Pace`, which the simulator shares. The simulator
had lacked the last look, and so began a second too soon.

**Rights went to the lead,** and took two rounds of planning to spread. The transaction that takes them now deals them to up to 16 nodes, the
emptiest of those that hold rights of the function. It is guarded by each heir's record, as a gift is, and what an heir cannot take goes
to the lead. The model has such a bequest to a third node, and Spin finds no flaw. The two changes were measured only together.
