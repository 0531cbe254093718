# Fewer hops at a full quota

**Problem.** After the busiest of 40 sites died, a third of the requests took a hop, and 10.4% were lost. Every node had a queue, so those hops brought no answer,
and their CPU lengthened the time for which each request held its instance.

**The cause.** A peer's quoted wait was taken to drain in real time. With 24 peers most quotes are older than the wait that they name, so most peers looked free.
The [toll](routing.md) did not help a request that could not queue at home. It went round, and took the place of another node's own buyer.

**Decision** (999811aa). A node that can add no instance forwards only for a wait of a third of its own. For as long as its own queue has stood, it takes a peer's to drain at an eighth of the pace.

## Options

These are simulated: `full/site-lost-800` cut to 72 nodes of two cores, with two machines in nine starved, at two speeds. One seed each. Hops are of the last three seconds.

| | Lost, %; speed 0.75 | Hops, % | Lost, %; speed 0.65 | Hops, % |
|---|---|---|---|---|
| Before | 2.9 | 19 | 6.8 | 19 |
| Wait 12 ms at home before looking | 2.4 | 18 | 7.1 | 19 |
| Quotes fade with a half-life of 100 ms | 2.2 | 15 | 6.5 | 15 |
| Forward only for half the wait | 1.9 | 12 | 5.4 | 14 |
| Both, with 200 ms | 1.4 | 7 | 4.7 | 6 |
| Both, and no toll | 3.2 | 23 | 5.9 | 18 |
| Half the wait, only at a full node, and an eighth of the pace | 1.2 | 7 | 5.6 | 7 |

The last was chosen, with a third for the half, since the others also made more clones at nodes that could grow. On 160 nodes it lost 7.2% for 9.5%, with 6% of hops for 20%.

With real processes, ten nodes on ten busy cores forwarded 5.8 and 5.2% for 11 and 16%. They lost 5.9 and 4.1% for 0.65 and 12%, which shows only how the host's speed varied.
On quiet cores at 99% of what the instances could do, they lost 0.34, 0.38 and 0.71%, and one run without the rule, on another seed, lost none. That cost was real: requests were
refused for old quotes of peers that had come free. So **a request that cannot queue at home takes quotes to drain in real time,** as before. This has only been simulated.

| Lost, % | Without the rule | As first built | Peers' queues of up to 25 ms will do | **Old quotes refuse nobody** |
|---|---|---|---|---|
| Ten nodes at their instances' limit, with ample cores; three seeds | 0 to 0.10 | 0.30 to 0.89 | 0.18 to 0.23 | 0.06 to 0.08 |
| The 72 nodes at 0.65, with later rules for rights; hops, % | 2.8; 24 | 1.3; 10 | 1.4; 10 | 1.6; 12 |

## What an instance's time goes on

We timed the workers of a real run whose cores were nearly full, and whose instances gave 260 answers a second. A request of 3 ms spent 3.43 ms in the instance, 0.05 in sending the answer,
and 0.33 until the next began. So most of the excess is the instance's own wait for a core. Short turns for the node's threads changed none of the three.

## Churn

In simulated runs, a quarter of the instances that ended during a sale had lived for only about 0.2 s. A node had forked them for its own queue, and ended them 200 ms after it.
They now stay for a second. On the 72 nodes that made 357 to 373 clones for 409 to 456, at 1% more instance-seconds and the same loss.

## Left as it is

Before the ramp about half of the requests take a hop, since there are fewer instances than nodes. The cores are idle then, and an instance on each node would double their number.

A function's only holder queues every request until its time is up, and refuses none at once. That is by accident: it takes itself for a peer that is yet to connect. 78b81b95 had it refuse,
and was taken back. Beside a flood of stalled clients its estimates are too gloomy, and `TestStalledClientsCostANodeLittleMemoryAndNoBuyer` then lost up to 3% of its buyers, in five runs of five.
Without that commit it passed three times, and failed once on cores that other tests shared. It now [refuses on evidence](cheap-refusals.md).
