# The shop on one machine

`bench --standby on` on a 32-vCPU AMD EPYC with 128 GB, with seed 61, or 7701 at 9339b7cd. **Each figure is one run, and `shop-16` misses its target** of 0.2% in all and 1% for each function.
All were valid and kept every promise. A harness that also traced instances' CPU time made them. The runs marked * restarted the nodes of the run before, and did not deploy again.
"Other" is CPU that none of the run's processes got, most of it withheld by the host.

| Scenario | Code | Lost, % | Checkout | Worst other | CPU seconds of 320: instances, nodes, other |
|---|---|---|---|---|---|
| `shop-16` with direct traffic in place of calls, on untouched memory | 3be20a21 | 6.8 | 10.5 | 13.6 | 108, 145, 9 |
| `shop-16`, under a profiler | 1bb91af7 | 7.2 | 64.8 | 0.07 | 109, 101, 15 |
| the same* | 1bb91af7 | 28.2 | 98.3 | 27.3 | 84, 127, **66** |
| `shop-16` | 30458dd0, with [more processors](../decisions/crowded-nodes.md) | 57.5 | 93.9 | 68.7 | 100, 100, **75** |
| `shop-half-16`* | the same | 1.8 | 12.6 | 2.3 | 97, 90, 17 |
| `shop-16` | 9339b7cd | 54.4 | 94.5 | 66.6 | 110, 103, **67** |
| `shop-half-16`* | 9339b7cd | **0** | 0 | 0 | 73, 73, 0 |
| `shop-16` with 202 instances held from before the ramp, the chain at or near its quotas* | 9339b7cd | 9.7 | 39.9 | 11.9 | 119, 122, 21 |
| `shop-16`, `--policy random`* | 9339b7cd | 53.1 | 93.1 | 57.4 | 106, 117, **45** |

Runs with a seventh of the cores or more withheld cannot be compared with the rest. With about as much withheld, 9339b7cd lost twice what 1bb91af7 did.

**Not measured:**

- `--policy prestarted` puts every image on every node, which comes to about 120 GB with the reserves, and was not run. The held instances stand in for it. A variant with no staging and no memory limit had not ended
  after 14 minutes, for a reason that is not known.
- `--policy replicas` failed to deploy the checkout: its sample's call of `pricing` got 429. The lab kept no replica, and in a small copy of the chain the call was refused as the caller's `timeout` ran out.
  From 39fe80c2 the lab keeps one of each callee, and that chain deploys. A user who gives such a callee `min: 0` still meets this.
- `shop-faults-16`.

## Why buyers are lost

1. **`pricing` has too small a quota for this machine.** It takes one request at a time, and holds it while it calls `rates`. The quota of 15 supposes 6 ms, and carries 960 a second only up to 15.6 ms.
   A call of it takes 12 ms with the cores idle. At 77% busy all 15 instances ran and answered 550 a second, which is 27 ms each. The checkout still lost two thirds 12 s after the ramp,
   and two fifths in the run that started them beforehand.
2. **The machine is close to full even when nothing starts.** It used 20 to 25 cores while serving 55 to 70% of the checkouts. The Java checkout took 4 to 8 ms of CPU a request, for four HTTP calls, and `pricing` over 2.
   Copies and restores add about 5 cores during the ramp.
3. **At half the rates, the checkout grew too slowly:** nine tenths of its loss fell in two seconds. [A fix](../decisions/crowded-nodes.md) came after this run, as did one that lets a holder restore several at once. The next run lost nothing, but also had a quieter host.
4. **Lower priorities pay when the checkout cannot be saved.** They weigh less on crowded cores from 69d86f00 on. `browse` lost 0.07% of the full rate before, and 2.3% of half of it after. Other changes lie between those runs.

Cores at the peak of the second run, by `perf`: nodes, harness and generator 9.9, Node.js 4.4, Java 3.7, Go instances 3.1. The nodes' part is flat: gateways 2.2, requests from peers 1.8, Go's scheduler 1.1,
planning 0.6, the link model 0.5. The harness and its questions took 0.7.

**A wrong guess** was that one hot spot would explain the nodes' 1 ms for each request, which is twice what they take in `onsale-16`. Why an answer costs a server more in many instances is still unknown.

## With and without the priorities' weights

`shop-16` at fddb486e, in the order run. "Without" sets `pool.Allowance.Lightness` to 1 throughout. Losses are in per cent.

| Seed | Weights | In all | Checkout | Worst other | Nodes' CPU seconds | Other |
|---|---|---|---|---|---|---|
| 21251 | with | 16.7 | 39.9 | 16.4 | 127 | 7 |
| 21251 | without | 2.3 | 21.4 | 0.03 | 99 | 1 |
| 21252 | without | 3.7 | 31.8 | 1.3 | 106 | 4 |

A fourth run, with weights, was ended before its report. It was losing about 39% while two cores were withheld.
The first run also had the machine's untouched memory, so the weights' part in the gap is not established. They did not save the checkout, which is their purpose.

It was repeated on touched memory, with e17e6426 (without) and 21b54024 (with) in turn:

| Seed | Weights | In all | Checkout | Worst other | Nodes' CPU seconds | Other |
|---|---|---|---|---|---|---|
| 22412 | without | 4.6 | 41.5 | 0.01 | 101 | 7 |
| 22412 | with | 16.1 | 31.8 | 17.8 | 117 | 7 |
| 22413 | without | 4.1 | 35.8 | 0.5 | 110 | 6 |
| 22413 | with | 25.1 | 69.7 | 24.8 | 124 | 8 |

`two-tenants-16` lost no checkout either way in three pairs (seeds 22401 to 22403), but it leaves half the cores idle, so the weights can hardly have applied.
**The weights lost all three pairs in all, and two of three for the checkout.** They came in 69d86f00 and went in e2aa8d9c. They were not compared on separate machines.
In these four runs every function of the checkout's chain was at its quota by the ramp's end, so scaling sooner would not have helped.

On the same machine and commit, `onsale-16 --standby on` lost nothing in three pairs in turn with 52c1c829 (seeds 21171 to 21173). The p99 was 10.2, 15.0 and 9.9 ms, against 10.7, 16.1 and 10.0.
