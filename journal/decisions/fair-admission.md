# Sharing instances between clients

**Problem.** An outside check opened 30 connections to a slow path, and 91% of that gateway's checkouts were lost. Our own benchmark
(`test/bots`) then lost up to 98% in that way, and as much to 1,000 connections that ask again at once.

**Who decides.** The node that has the instances. Bots and buyers may enter in different sites, and meet only there. The client's address is
already in the request, so the message between nodes gained only one more outcome. That outcome does not close the sender's
[window](routing.md), or the bots' refusals would close it to buyers.

**A gate, and not a fair queue.** In a queue ordered by client, each client has its own wait. But routing rests on one wait for each node, which
peers quote and remember. So the queue stays in order of arrival, and the heavier a client is, the shorter it must be for that client to join.
This was reasoned, and the fair queue was not built. Nor would it help with a slow path: requests cannot be interrupted, so whatever gives
an idle instance to a slow request leaves the next buyer waiting for it. That takes a second rule, which keeps lanes free, and so wastes some.

**Refusals are paced**, 100 a second for each client and node. Otherwise a bot's loop costs more CPU than the sale does.

## What the tests changed

*Perfect* is real gateways and pools on a test's clock: 4 to 10 instances on two nodes, 200 buyers a second, a deadline of 250 ms.
*Real* is `test/bots`, on a machine that was shared with other work.

| Seen | The missing term |
|---|---|
| Real, requests of 1 s from five addresses: buyers were lost for three rounds, as each address took the node once to be measured | A client that asks again and again with no cost yet is presumed to cost what the last long request did. One round |
| Perfect, 1 s: that one round still cost 177 to 198 buyers | A new client starts slowly. 0 to 3 buyers, but still 181 where two addresses meet nodes of two instances |
| One node's scenario: a second round was lost, because the lanes kept for buyers followed what they had been served | They follow what buyers ask for |
| Real, 1 s: the least served bot got 0.62 of the most served. It seemed that whoever had a lane asked again first | After a long request its client yields, if another was refused. The scenarios show turns; real runs still range from 0.53 to 0.98 |
| A scenario with two balancers and a quick probe every 5 s: one lane of two stood idle | Each short request keeps a lane free for a limited time. 1.9 lanes of 2 are used |
| Perfect, 40 ms, with no refusal counting as overload: the queue refilled every 2 s, and up to 33 buyers were lost | Refusals count while the client asks for twice what it gets. At most one |

**Where long begins.** At a third of the deadline, bots of 60 ms got all that buyers left, and buyers lost up to 0.9%: their waits are estimated from a pace that
the bots had raised. At a sixth, buyers lost none and those bots got 0.56 to 0.83 of it. We took the sixth.

## Results

`BenchmarkBots`: four real nodes in two sites, a quota of 8 to 16, 100 to 300 buyers a second, and two to five bots for 30 s. Five seeds each, directly, behind HAProxy with
`X-Forwarded-For`, and behind it with the PROXY protocol.

| Buyers lost | Before, three seeds, directly | After | After, without the first 3 s |
|---|---|---|---|
| 1,000 connections | 28 to 98% | 0 to 0.94% | 0 to 0.57% |
| 30 to a path of 200 ms | 9 to 90% | 0 to 0.99% | 0 to 0.88% |
| 30 to a path of 1 s | 12 to 98% | 0.02 to 3.0%; **8 of 15 over 1%** | 0 to 0.22% |

The miss is the first round, where a node has no more instances than the attack has addresses. Each address's first request looks like a buyer's.

The machine's load average was 60 to 280 on 32 cores, and we ran three cases at a time. Fifteen runs then lost 3.6 to 36%: the floods of seeds 1 and 2, and all of seed 5, whose
buyers share one address. They were run again one at a time, and the table has those. So a starved node does not keep the promise. We think that its stalls make a busy
client's requests look long, but did not confirm it. HAProxy also needed a scheduling group apart from the bots: without one it was the bottleneck, and 23 to 72% were late.

**Why those runs lost.** The benchmark now says how each buyer was lost. Two cases were run with all nodes, bots and buyers confined to one core, once each on the code of then and of now:

| Of all buyers, then and now | Lost | Answered, but late | Refused as over their share |
|---|---|---|---|
| The flood of seed 1 | 11.8, 12.2% | 9.3, 8.0% | 0.8, 0.9% |
| 200 ms, seed 5, whose buyers share one address | 4.6, 1.8% | 1.4, 0.5% | 2.7, 1.3% |

On eight cores these two and the flood of seed 5 lost 0.1% at most. So a flood is lost mostly for want of processor time, which admission does not share out. Buyers behind one address
are mostly refused as one heavy client, as we had guessed; which of the two rules refuses them was not traced. The original runs cannot be examined, and a starved node still does not keep the promise.

**Without overload** a request's way through gateway and pool, with no sockets and an instance that does nothing, took 4.5 µs of CPU before, 4.8 with the
`Forwarded` headers and 6.0 with fair admission (medians of seven, in turn). A node spends 110 to 180 µs on a request in `test/cost`, where the shared machine's noise hid the difference.

## A full quota

`scenarios/varied/full-quota-*` offer 1.2 and 3 times what the quota can serve, to uneven sites, while a node restarts. Routing needed no change.

| Timely answers, of what the quota could give | 1.2x | 3x |
|---|---|---|
| simulated, five seeds | 97.3 to 98.2% | 97.1 to 98.4% |
| real processes, two seeds, at a load average of about 50 on 32 cores | 97.6, 95.2% | 97.4, 94.8% |
| real processes, at about 100 | 87.0% | 94.9% |
| real processes, three seeds, at over 250 | 23 to 48% | 20 to 45% |

Simulated variants with 80 nodes, a quota of 10, requests of 50 ms, or five sixths of the buyers at one node all gave 96% or more. With round trips of 60 to 120 ms,
1.2x gave 92 to 93%. The busiest site's exports then swing between none and all about every 0.6 s, since a quote is a round trip old, and the farthest site runs dry in between. That is not fixed.
