# B8: a node that missed a refresh kept its old prices for as long as refreshes went on

**How it showed.** Prices were refreshed every 5 s, and one node needed 12 s for a whole image. After a short cut it lacked each patch's base, and
a minute later still sold revision 2 of 16.

**Cause.** Each refresh made it start the image again, and nothing bounded how long the old revision served meanwhile.

**Fix.** `plan/takeover` notes when a node first finds that something which it serves has no share of the traffic. After 20 s the node's copy is
urgent: the planner orders it out of turn, and it is no longer slowed. After 40 s the revision's instances end, starting ones too, and the node forwards or
refuses. The cause of the delay does not matter: a slow link, no memory, no copy in reach, or a revision that cannot start there.

Finishing the copy in hand was considered and not built. The node would then start a revision that it knows to be replaced, perhaps by a rollback.
It was [built later](bug-j161-slow-releases-refuse-buyers.md), with a way to tell the two apart.

**Cost.** This trades availability for right answers. A node that cannot get the new image in 40 s used to sell at old prices, and now adds no capacity
until it has it. A site that heard of a release and was then cut off without the image refuses its buyers. A release that takes over 20 s now competes with requests for the
cores; the longest that [was measured](../decisions/rollout.md) took 20 s. Reports to the planner have a new field, which older planners ignore.

**Tests.** `TestNodeThatRefreshesOutpaceIsNamedAndThenForwards` fails without the fix. A third of `TestRandomReleaseSchedules` have releases that outpace a copy, and all check
the limit; in another third a planner alone loses etcd. 10,000 further seeds passed, once, another 10,000 from seed 2700001 at e3459cc, and 10,000 from seed 3300001 at 8b1e753. In the original case the node's buyers got newer prices 45 s after the cut had healed.

**Second reading.** Run in the simulator, on 12 nodes with a 600 MB image: a publish every 3 s on fast links, or one slow site, lost no buyers. With nine nodes on 100 Mbit/s one release lost 2% of 160 s of buyers (31% at 40 Mbit/s), and a whole image every 10 or 30 s lost 43 to 46%, where the old code lost none and sold old prices. Hurrying copies from the start cured only the 2%, so the limit stays and its cost is known issue J161.
