# What 0.4 still misses for chains, and what stands in the way

No rule for chains changed after 7b34c59b. The pages that are linked have each design's own runs.

| Lost, % | Must | Measured | Designs tried | What stands in the way |
|---|---|---|---|---|
| `hard/chain-wake-12` | 1 | 3.4 to 4.2 | [Waking all at once, and six more in the simulator](../decisions/waking-a-chain.md): 6.4 fell to 3.6 at best. Two more below | Five samples in a row take 150 ms and a buyer 50, in each site. Without samples, two runs lost 0.2 and 6.3 |
| `hard/shop-stranded-16` | 6 | 6.4, 10.9; the last run **22.2** | [One deadline](../decisions/one-deadline.md): 8.7 to 14.1. [Gathering](../decisions/near-calls.md): 22.5 fell to 4.1 to 9.8. [Calls that leave a full node](../decisions/calls-between-queues.md): 13.4 and 14.2 fell to these | Eleven rights of `pricing` survive, and each call holds one for 11.5 to 12.5 ms |
| `hard/shop-many-lanes-16` | 6 | 6.4 to 15; 8.0 simulated with the last rule | The same | The same |
| `shop-32` on machines | 1 | 0.9 to 4.9 | The same; gathering took 2.2 to 0.94. Short turns on a core gained 4 ms | The checkout's 35 surviving rights allow 117 ms. Its work is 72, and about half of the calls take a hop of 5 to 8 ms. Hosts withheld 12 to 29% |
| Pools under `connection_limits` | none | 0.1 to 0.3, and once 19 | [Sparing instances](../decisions/failing-instances.md), then [spacing requests](../decisions/spaced-requests.md) | A pool that has grown in a stall cannot be made to shrink |

**The stranded shop has almost no slack.** Of its 13,000 checkouts, 9,600 come after the site's death, and 0.5% are in flight then. So 6% needs 888 calls of `pricing` a second: a hold under 12.4 ms, for 10 of work,
with no instance ever idle in three sites. These figures are computed.

**Its last run lost 22.2%,** on seed 84003 at 01ac1316 with spacing, and no older build ran in turn with it. The cores were 80% busy, and the host withheld next to nothing. Twelve rights of `pricing` survived, and only 13 calls to it were refused.
86% of the lost were refused at the door: the checkout's 120 surviving lanes allow 125 ms, and the typical answer took 149. So that is a second limit. We did not trace why this run was slower.

## Two more tries at waking a chain

Each row is one run at 7b34c59b, on ten cores of a busy machine. The kernel and other programs took 15 to 18% of them, so the losses are above the quiet ones. Neither change was kept.

| | Seed | Lost, % | Refused; late | The first checkout is ready, ms | Starts in the first second | A typical start, ms | Withheld by the host, % |
|---|---|---|---|---|---|---|---|
| As it is | 84001 | 8.0 | 32; 11 | 376 | 119 | 118 | 6 |
| | 84002 | 7.6 | 27; 12 | 224 | 112 | 119 | 5 |
| A start's calls stay in their site | 84001 | 5.9 | 17; 15 | 196 | 118 | 120 | 0.3 |
| Clones with a whole image skip the sample | 84001 | 6.3 | 3; 31 | 17 | 111 | 45 | 14 |
| | 84002 | **0.2** | 0; 1 | 5 | 113 | 13 | 0.6 |

**Only a run without samples has met the must.** Where the host withheld next to nothing, it lost 0.2% and a run with samples 5.9%, on different seeds. That points at the samples, and not at the number of starts,
which was the same: buyers' calls breed as many as samples' do. But a clone must pass its sample before it serves, so this is a measurement and no cure. Keeping a start's calls at home showed no gain beyond the host's.

One design is untried: a start's calls could be served by a clone that has yet to pass its own sample, while buyers still wait for it.

## What spacing costs other functions

A function without `connection_limits` pays a comparison and a store. `onsale-16` was scaled down to four nodes on two cores, and run in turn with 7b34c59b. Other work shared those cores, which were 90% busy or more.
The newer build lost more in three pairs of five, each time beside more of that work. So these runs can show neither a cost nor its absence.

| Peak a second; seed | 7b34c59b: lost, %; the kernel's and other programs' share, % | With spacing, and other commits |
|---|---|---|
| 2,250; 84011 | 23.8; 18 | 36.9; 30 |
| 2,250; 84012 | 33.0; 16 | 47.5; 26 |
| 900; 84014 | 0.7; 18 | 0; 40 |
| 900; 84015 | 17.8; 29 | 0; 25 |
| 900; 84016 | 1.4; 22 | 16.6; 30 |
