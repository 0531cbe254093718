# A small share at a full quota

**Problem.** A 1% canary gave 14% of the answers at 85% of the quota's capacity. Every node keeps one instance for it, which is a
quarter of a node with four rights, and a node that could not grow handed that instance any request that waited.

Three ways were weighed. Only the last was built, so the reasons against the others are arguments.

1. **Leave the instance idle.** The share is then exact, but a quarter of the quota sells nothing.
2. **Round the share down at the limit.** A 1% canary then never runs under a `scale` of the whole quota, however quiet the fleet is.
3. **Share the right in time.** When requests have waited 12 ms beside an idle canary, on a node that cannot grow, the main revision
   gets that right for 2 s. If the change was slow, as when an instance has work to finish, it gets it for twenty times what that took.

A canary makes up missed turns. It could be owed 64, which at 1% is the share of 6,400 requests, all paid at once. Now it is owed the
turns of the last 256 requests at most. So under pressure a small canary gets less than its share on a busy node.

There was a second leak. A node whose only main instance was being replaced gave the canary everything. Such a node now quotes no
instance, and sends its queue back to be routed. The canary gets what has nowhere else to go.

`TestCanaryGetsNoMoreThanItsShareAtAFullQuota`: four real nodes, a quota of 16, about 2,600 answers at each load, on a busy machine.

| The canary's share of the answers | Before | After (two runs) |
|---|---|---|
| at 85% of capacity, where nothing was lost | 13.2% | 0.79%, 0.77% |
| at 150% | 24.7% | 1.06%, 1.06% |

## With as many rights as nodes, one side got nothing

A node with one right runs only the larger side, and spare rights are spread evenly. So with a quota of 6 on six nodes, [one side of an even split got no buyer](../measurements/promise-checks-0.4.md).
The simulator showed the same, and that any quota under twice the nodes bends the shares.

**During a split, a node now has two rights or none.** The nodes that run most keep theirs. If no right is spare, one lone instance at a time ends so that its right can move.
A node whose room or cores allow only one instance is left alone, so no capacity is lost.

The smaller side's share of an even split, in the simulator, 8 to 14 s after it began, on seeds 11 to 13. The load is a share of what the quota can serve.

| Sites; quota | 5%, before | After | 60%, before | After | 85%, before | After |
|---|---|---|---|---|---|---|
| 6; 3 | 0 | 50 to 51 | 0 | 33 to 34 | 0 | 33 to 34 |
| 6; 6 | 0 | 50 | 0 | 50 | 0 | 50 to 51 |
| 6; 9 | 50 | 50 | 27 | 49 to 50 | 31 | 46 |
| 3, 3; 6 | 0 | 50 to 51 | 0 | 31 to 32 | 0 | 32 |
| 2, 2, 2; 6 | 0 | 50 | 0 | 50 | 0 | 50 to 51 |
| 2, 2, 2; 3 | 0 | **0** | 0 | **0** | 0 | **0** |

A third is what three instances give when all are busy. With a quota of 24 no share changed. Up to 85% no run lost over 0.1%, where the worst had lost 0.3%. At 120%, where a fifth is lost anyway, the moves cost up to 0.8 points more.

Two gentler rules ran on one seed, and were not committed. With only spare rights moving, 6 on 6 got 50% at 30% load and none at 60%. Ending instances only while the site had rights to spare reached 60%, and gave none at 85%.
To give some nodes only the smaller side was not built: with one instance in a site, it would get every buyer.

A first version made `scale` wait 1.25 s for nodes that were to have no right. It now passes them over, and takes 0.05 to 0.1 s as before.

**One side can still get nothing** where a site has one right, where the quota is 2, since no node may hold all of a quota, or where lone instances may not end: they start in over 100 ms, have lasting streams, or are all held by `min` or `scale`.
Pairs also put the function on fewer nodes, so one node's death takes two rights with it.

## 16 ready, and 15 counted

A scale request once said so during a release at a full quota, where each old instance goes before its successor starts. In the
simulator, with requests following each other through twenty releases, 10 of 1,669 answers were too high.

**A wrong guess.** We took the cause to be reports from between two replacements, and left a node's old instances out of the count once
it had the new image. It was 10 of 1,669 again. The reports were from just before the image was whole, and the first instance went
while they travelled. So a node now reports what it means to replace, and waits 300 ms before the first goes. That made it none.
A node with a spare right does not wait, since there the successor comes first.

## "-1 rights are stranded"

A request fails once the fleet has had all that it can get for 2 s. That time also ran while a lead that had been held up gave no counts,
and the last count may hold a moving right twice. We found this by reading, and the test gives the request those counts.
A shortage of rights or of room is now named only if it is one. At the deadline the reason is a missing copy or a node's refusal, if there is one.
