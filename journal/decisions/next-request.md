# Holders did half their work while they were most needed

**Problem.** The simulator lost nothing on most of `scenarios/varied`, and we had never run them with real processes. They lost
a good deal: `crowded-24` 20 to 32%, `slow-links-16` 6%, `few-holders-20` 1.5 to 4.4%. While images moved, the fleet answered fewer
requests than its first holders could alone. Sixteen instances, good for 5,000 a second, gave 1,900.

**Test bed:** real processes on one quiet 32-vCPU EPYC, variants in turn with the same seed, unless it says otherwise. The
first run on a fresh machine is slow whatever it runs; it is marked *.

## The cause

We stamped each request in the node and in the instance (`burst-16` on 18 Xeon cores, one holder, means over 250 ms):

| A 3 ms request, ms | To the instance | In it | Until the node has read the answer |
|---|---|---|---|
| calm | 0.04 | 3.07 | 0.05 |
| while images move | 0.3 to 2.7 | 3.5 to 3.9 | **3.0 to 7.8** |

The instance is woken quickly, since it asks for short turns. The node is not, and the instance stood idle meanwhile.

## Options

| `burst-16`, lost, three seeds | % | A copy, s |
|---|---|---|
| as it was | 18.6*, 10.7, 11.8 | 2.25*, 1.49, 1.61 |
| short turns for a serving node's threads too | 12.1, 11.6, 11.7 | 1.73, 1.60, 1.58 |
| two processors for a node that copies, not all | 14.0, 11.0, 12.8 | 1.98, 1.71, 1.80 |
| four | 12.0, 11.7, 11.2 | 1.83, 1.55, 1.64 |
| `sched_yield` after each chunk | 14.1, 14.8, 14.8 | 2.09, 2.09, 2.15 |
| no `Gosched` after each chunk | 11.9, 11.0, 10.0 | 1.63, 1.44, 1.36 |

Each was a few lines, and none made the wait go away. From the last we kept that streams give way only when they could fill the
node's processors. The other way is not to need the node in time: **hand a busy instance its next request.**

| Lost, %, three seeds | Without | With |
|---|---|---|
| `slow-links-16` | 3.96, 3.99, 3.99 | 1.36, 1.38, 1.48 |
| `few-holders-20` | 1.90, 0.39, 0.02 | 0.00, 0.01, 0.01 |
| `burst-16` | 14.0, 11.9, 10.1 | 17.8*, 9.1, 10.4 |

It pays wherever holders are the limit. The burst is bound by the copies' CPU, and shows no clear gain. On separate machines see
[performance-first-fleets.md](../measurements/performance-first-fleets.md#before-surge-copying). This table was made before the two fixes below.

## How it stays exact

- It is done only when a request waits for every instance, and requests take under 20 ms. A calm node binds late, as before.
- The request waits in a *tray*: a datagram socket whose reading end both the node and the worker hold. Only one can get it. So
  the node can take it back, and then knows that it never ran. It does so after 40 ms, or if the instance dies or is to be reborn.
- **Our first version could swap two buyers' answers** (05ea25d). A worker saw a request in the tray and was stopped. The node took
  that back, sent a second on the socket and put a third in the tray, which the worker then ran first. Our own stress test missed
  it; a second reader found it, and made it happen in 3 runs of 8. The tray now stays empty for one request after a take-back.
  Since the argument had been wrong once, each answer also carries its request's ticket, and a mismatch kills the instance.
- The same reader found that a datagram socket can write to any other, which led out of the sandbox. The worker's end cannot write now.

A request that is not lined up costs about what it did: 244 to 274 µs of CPU against 264 to 290 at 1,100 a second, and 172 to 198
against 157 to 187 back to back (`test/cost`, a function that does nothing, three runs each in turn with 5811d12).

A word of shared memory has since [taken the tray's place](go-lanes.md#the-wire), and an instance now gets [several requests ahead](several-followers.md).

Only WebAssembly instances have a tray. The simulator has neither the wait nor the cure.

## Wrong guess: lazy clones were the rest

On `crowded-24` forty lazy clones answered 5 to 850 requests a second between them, and one run with `full-only` lost 10% against
21%. So we let one clone scout, and started more only once it reached three tenths of full speed: always (696324f), or only on a
busy machine (a8c164c).

| Lost, % | No scout | Always | On a busy machine |
|---|---|---|---|
| `crowded-24` | 6.8, 6.8, 9.4*, 10.9, 11.5, 11.8 | 6.3, 10.3, 11.1 | 5.8, 8.7, 9.4, 10.2, 11.2, 15.3 |
| `slow-links-16` | 1.4, 1.4, 1.5 (from above) | 1.4, 1.4, 1.4 | 1.5, 1.6, 2.1 |
| the same, simulated, median of three | 0 | 0.73 | 0 |

It took about a twentieth off the cost and nothing off the loss, so it was removed. The `full-only` run had been luck: **the loss follows
the number of copies ordered**, about 6% with six and 11% with ten, where four would do. The planner extends a ramp by a second, and this
one ends after half. On one machine every needless copy slows the needed ones. So there they now go in [waves](waves.md).
