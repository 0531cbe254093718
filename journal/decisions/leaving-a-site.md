# How the lab's buyers leave a lost site

## The problem

In `full/site-lost-800` the generators on five of the dead site's machines reached 20,000 open files. They had 49,667 failures to
connect, and 25,139 requests with no answer after 5 s. The checker called those broken promises.

Each of those generators had only about 5,800 requests to send after the kill. So the connections were not for open requests.

## Reproducing it

One generator, in a network namespace of its own, sent 1,150 requests a second for 5 s to 800 mock gateways, of which its own site's
136 were closed. The others always answered, in 30 ms at the median. A small program stood for the machine's tunnel: 40 ms of round
trip, 100 ms of queue, and a limit on packets a second. No node of the product took part. Each cell is one run of 5,758 requests.

| Most connections; slowest 1%; unanswered | No limit | 12,000 packets a second | 8,000 | 5,000 |
|---|---|---|---|---|
| As it was | 1,444; 0.38 s; 0 | 6,210; 2.4 s; 0 | 4,580; 3.1 s; 31 | 6,613; 6.4 s; 940 |
| Health checks take turns | 1,349; 0.35 s; 0 | 5,409; 2.3 s; 0 | 4,518; 3.3 s; 6 | 6,639; 6.3 s; 910 |
| Those, and 32 nodes for each generator | 915; 0.39 s; 0 | 9,656; 2.5 s; 2 | 9,186; 4.0 s; 23 | 10,197; 5.8 s; 586 |
| Those checks, and a buyer moves once | | 1,736; 1.1 s; 0 | 2,148; 2.7 s; 0 | 2,544; 5.2 s; 334 |
| **All three** | | **1,136; 0.62 s; 0** | 2,378; 2.3 s; 0 | 4,087; 4.7 s; 381 |

With no limit, the three steps that were measured sent 65,800, 37,600 and 26,300 packets.

## The cause

The generator flooded its own link. It checked each of 135 dead neighbours 50 times a second. It spread its buyers over 664 strangers,
so most needed a new connection. Once the link's delay passed 100 ms, every node seemed silent. Each waiting buyer then moved to
another node every 100 ms, and opened one more connection each time. Lost packets were sent again after 1, 2 and 4 s.

That gives unanswered requests from servers that answer everything, and more connections than requests. It fits the real run, where
only five machines had any, though all 34 sent to the same nodes. It is not proof: that run's records were not kept, and its
generators held three times as many connections as ours did.

## The choice

All three changes are in. Our first two guesses, the health checks and the many strangers, each saved packets and did not end the
collapse. Fewer nodes alone made it worse, since they all seemed silent sooner. Only the bound on moves broke the loop.

A link that carries under about twice the bare traffic still collapses. The balancer then has nothing better to choose.

**No promise was shown to break.** The third allows the checkout 11.25 s, and the run waited 5. The checker now counts such silence
as not checked, which makes the run invalid, and as a breach only after the whole time.

## It came back on starved machines, and handshakes now take turns

[Two later runs](../measurements/full-size-copies-0.4.md) had 26 requests with no answer in 12 s. Their summaries show whose silence that was. Of the dead site's 34 machines, one and then
three had over 5,000 connections at each generator, and their hosts withheld 56 to 70% of their time. The tunnel runs on those cores. Every timeout of both runs, 42 and 1, came from two of these machines, and
none from the other 199 of either run, whose buyers used the same nodes. A node leaves connections in its accept queue only once its budget is full, and would then have kept those others waiting too.

The trial above, rebuilt, shows the same with no node of the product. The home lives for the first quarter of a second, and the mocks always answer in 30 ms. Old and new ran in turn, three times each, with the same 5,752 buyers, on eight quiet cores.

| Packets a second | | Most connections | Silent for 12 s | Never sent | Answered in 250 ms | Packets, thousands |
|---|---|---|---|---|---|---|
| No limit | Before | 446 to 645 | 0 | 0 | 5,593 to 5,695 | 18 to 20 |
| | After | 369 to 764 | 0 | 0 | 5,596 to 5,672 | 17 to 18 |
| 5,000 | Before | 2,040 to 3,453 | 0 | 0 | 261 to 660 | 35 to 49 |
| | After | 759 to 1,050 | 0 | 0 | 3,006 to 4,253 | 20 to 23 |
| 3,000 | Before | 6,319 to 6,502 | **30 to 136** | 1,700 to 1,862 | 262 to 272 | 74 to 79 |
| | After | 965 to 1,041 | **0** | 421 to 460 | 270 to 276 | 25 to 26 |
| 2,000 | Before | 4,663 to 5,227 | **49 to 132** | 2,895 to 3,060 | 269 to 273 | 62 to 63 |
| | After | 775 to 844 | **0** | 2,122 to 2,381 | 268 to 278 | 19 to 20 |

Each node could have 128 connections opening, and once the 32 seemed silent the generator tried the other 632. Now all other sites together may have 64 opening, or a quarter of the home's pool if that is more.
A buyer who waits for one is timed from when it was due, and is not excused as the generator's lag. **This mends the lab, and makes the product no better.** A starved machine's buyers are still lost.

The other bounds ran once each at 3,000 packets, on crowded cores, and were not committed:

| Bound | Most connections; silent; slowest 1% | |
|---|---|---|
| None | 6,474; 63; 12.8 s | |
| Stay with the 32 when they are silent | 6,303; 24; 12.5 s | No cure |
| 18 open to each node, as HAProxy's `maxconn` | 2,714; 0; 6.5 s | A slow node would slow its own load, and so make the scenario lighter |
| The two together | 691; 0; 3.9 s | The same, and a frozen refuge would never be left |
| 600 open in all | 789; 0; 5.5 s | Lighter likewise |
| 256 opening in all | 1,225; 0; 6.3 s | |
| 64 opening in all, with health checks counted | 486; 0; 1.7 s | Checks of a site with no power would take all the turns, so the chosen one leaves them out |

The kernel completes a handshake however slow the node is, so the chosen bound shields no node. Its price: if the refuge also drops packets, its handshakes hold the turns for up to 2 s.

A silent request's record, and the checker's message, now say whether it was written, acknowledged or partly answered, and how many packets its connection resent. In the old runs above, 33 to 71% of the
silent requests had not been acknowledged. The others had been, by servers that answer everything, so **an acknowledged request may still be the link's loss.** The checker excuses neither kind.

## A site cost 200 ms, and not 100

On 32 machines, requests at dead nodes were 210 to 220 ms of the dead site's traffic, even for functions of 3 ms. A killed node's sockets close
late, so it is silent. Each generator left its own node after 100 ms, and then tried the site's other nodes, which it had no reason to doubt, for 100 more.
A site's one balancer has requests open at them all, and would leave all at once.

A generator now checks three neighbours once its node has been silent for 20 ms. If nobody of the site has answered 80 ms later, it leaves the site.
With eight nodes on loopback and a frozen site, 79 and 68 requests at dead nodes became 30 and 30, which is 118 ms of that site's traffic.
**This mends the lab, and makes the product no better.**

What the product could still save in that second is small:

| Part | Of all requests, on 128 nodes | |
|---|---|---|
| The first 100 ms of silence | 0.3% | A helper process that shares the node's memory would let its sockets close before that is freed. It helps only where a process dies and its machine does not, so it was not built |
| Requests that peers had forwarded to the site | 0.03% | A peer gets no more after 60 ms of silence. These may have run, and only an `idempotent` function's may be sent again, which is done when the connection ends. To do it sooner would run a slow node's twice; not built |
