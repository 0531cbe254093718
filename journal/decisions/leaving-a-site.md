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
