# What real machines broke

The figures and the hardware are in [performance-fleet.md](performance-fleet.md) and
[performance-first-fleets.md](performance-first-fleets.md). This is what went wrong at each size, in order.

## How a run is started

Every machine runs one command that starts its own node, load and checker, and none takes orders from another. They need a
common start time, and set-up takes 20 to 50 s, depending on the fleet and the policy. A time given in advance would waste paid
minutes or come too soon, so the conductor records it in the catalog, as the deadline of a scale request. A summary came to 13 KB at most.

A generator sends to the node on its own machine. Spreading it over the site would have put every request through the tunnel,
which real buyers' requests would not cost the node.

## 300 nodes on one machine

Nothing broke.

## 16 machines

**Lazy clones did almost no work.** Eight of them on a node ran 0 to 100 requests/s until the image was 85% there, where eight whole
ones run 2,450. The simulator had a fault wait 1.3 ms behind bulk data; here the last faults of a fetch took 2 to 133 ms. A
request that reached a lazy clone stayed there, so an estimate that learned from finished requests learned nothing. Now the lazy link
times its own answers, beginning with the code, and no clone starts while a fault's time multiplied by the missing share is over 8 ms.
`--mode lazy` overrides that.

**A wrong conclusion.** One run with `full-only` lost 0.19% against 2.8%, and we blamed lazy clones for the whole loss. With the new
rule the loss was 4.2%. Then the very binary that had lost 0.19% lost 3.9%. So the rule has not been shown to save checkouts; it
stays for the per-node figures above. What held in every run is that a two-core holder falls to between 250 and 1,700 requests/s
when it starts to feed children. The 100-machine fleet gave those nodes four cores.

**The checker trusted clocks, twice.** It dated a stored copy by the file's change time, so a holder whose clock had been set an
hour ahead seemed to store its copy after the deploy returned: 3 false violations. It now goes by the file's age on the monotonic
clock. Then 99 connections seemed to break up to 13 ms before their node was killed, as the generator was on another machine.
Measured afterwards, clocks were up to 49 ms apart. Allowing slack would have excused real faults too, so each machine measures its
offset instead. Both tests were then repeated with the same faults and seeds, and showed no violation.

**A deploy hung** in its warm-up for 112 s after the whole fleet had lost power, and seven more queued behind it. The same symptom
turned up on one machine, where the cause was a lost wake-up when a large frame filled the worker's socket (b53b049). After that fix the
power test ran without a hang; so had its first run, so one run proves little.

## 100 machines

**Forwarding collapsed, and stayed so.** The first on-sale lost 38.7%, and was still refusing a tenth of the load with 99 images
whole. Nodes with eight instances forwarded all their own requests while they ran other nodes'. Once every node has a queue, the
best of several stale quotes always looks shorter than one's own. A hop cost about 0.4 ms of CPU in the tunnel alone, which kept the
queues standing. At 16 machines there had been CPU to spare.

A router now measures how much later than quoted its forwarded requests come back, and charges a hop twice that (`route/toll.go`).

**Holders spent their CPU refusing.** In the burst, 98 nodes forwarded 30,000 requests/s to the two with instances, which ran 130 to
900 of their possible 4,900. A router now keeps a small window towards a node that has refused (`route/window.go`).

| One run each, both changes together | Before | After |
|---|---|---|
| On-sale, lost | 38.7% | 19.7% |
| Forwards a second at the steady peak of 112,500 | 125,000 | 47,000 |
| `cold`, lost | 40.1% | 19.8% |
| Burst, forwards a second while images move | 24,000 to 39,000 | 1,400 to 36,000 |
| Burst, capacity | 8.4 s | 8.5 s |

The window did not shorten the burst, which the links bound. In the simulator at its default costs, the two changes moved
`burst-100` from 3.7% to 3.9% lost.

Three more faults showed here, and have their own files: planners took all nodes to be equally fast
([uneven-nodes.md](../decisions/uneven-nodes.md)), busy parents looked dead ([stalls.md](../decisions/stalls.md)), and the tree knew links but not cores
([small-machines.md](../decisions/small-machines.md)). With those mended, and four cores in place of two, the on-sale lost 0.09 to 0.33%.
We changed both at once; the 40 two-core machines of that last file show the code's share, from 13% to 4%.

**The floor was too kind.** It came from one connection, and the burst beat it. It now comes from eight, as the product uses.

## 320 machines

Joining, certificates, etcd and the planners gave no trouble. Every node knew of all others within 3.6 s.

**One pair of machines carries half of what one machine can:** 1,556 Mbit/s over eight connections to one peer, and 3,058 to eight
peers. Joiners come one at a time, and each took most of its stripes from the one before, whose uplink was the only idle one. A
stream now costs a little more for each that the child already takes from that parent. The simulator saw next to no gain, so we
ran both in turn:

| | Before | After |
|---|---|---|
| On-sale, lost | 0.90%, 0.94% | 0.78%, 0.37% |
| Changes of parent, with no fault | 96, 100 | 42, 40 |
| Burst, capacity (one run each) | 5.4 s | 3.6 s |

The bursts also had their second copy in different sites, so that row may be luck.

**A harness began 11 s late, and the run still counted as valid**, because one generator in 320 does not move a 99th percentile.
A late start now makes a run invalid.

## A second 320

**The burst took 5.9 to 7.4 s**, with and without surge copying, where the first 320's best was 3.6 s. The busiest node sent 2.6 to 2.7 images.
In the run that we looked into, the publisher's own site's copies all became whole together, 6.2 s after the
start, and no copy between sites ended sooner. The publisher's link was the fleet's second slowest, 1,506 Mbit/s against a median of 2,822. That is not the whole
cause: given a median publisher, the simulator still takes 5.3 to 7.2 s (four seeds).

**`cold` never started.** Its set-up has every node fetch the image at once, which took most of 99 s on the first 320. We allowed 110 s, and it was not
enough; the conductor then blamed the nodes for not answering. Leave `--patience` at its five minutes.

## Still open

- **One simulated burst of five never gets its image out.** `burst-320` with `costs-320-b.yaml` and seed 223 loses 99.3%, at d2bdfe9 and at 18c427b.
  Requests swamp both holders, so neither accepts a stream for 2.5 s. Then some 1,600 stripes leave their planned parents at once, for whoever has a
  chunk, and nothing leads them back. Letting a stripe that was never fed wait once more ended the scale-out, in 11.7 s, but saved no checkout,
  so it is not in. The simulator's unbounded link queues lengthen the silence; we do not know how long it is on real holders. It was [mended later](../decisions/swamped-holders.md).
- **Lazy links take the root's uplink in a burst.** The publisher sent 2.2 to 3.9 images, of which the tree accounts for one. The rest
  went to its sixteen lazy children, while every other site waited for its stream. Limiting a holder to 8, 4 or 2 lazy links did
  not help in the simulator (`burst-100` on that fleet's costs: 20.8% lost without a limit, then 21.1, 21.1 and 21.7%; at 10 Gbit/s 4.0%,
  then 4.4, 4.7 and 4.8%). We did not try it on real machines.
- **One node in 320 could not read the catalog for 17 s**, once in eight runs. It went on serving, and its log was not kept.
  One stalled connection does not explain it. With a voter frozen on one machine, its clients had an answer from another after 1.4 s,
  or 4.0 to 4.4 s if they had started before the voters (seven clients, one run). The search did find that a node never left a voter
  that hears its leader but cannot reach it, if every caller gave up within 2 s. That is mended, but cannot be the cause either: it
  would have struck all of that voter's clients, and their watches would still have brought the record. The provider does warn that
  a first packet to a silent peer can take seconds in fleets of this size, and a node tries each voter for 1 s, then 2, then 4.
  That would fit, but we could not test it. It happened again on a fleet of 40, for over 20 s, and that time the provider did list the
  machine's links as silent.
- **800 machines** could not be had, in three tries.
