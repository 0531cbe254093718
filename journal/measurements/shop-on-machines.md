# The shop on separate machines

**The question.** Does `shop-32` hold when nodes share no cores or disks? One machine of 32 cores cannot say: even `shop-16`
[does not fit there](shop-on-one-machine.md). The target is stated for 32 machines of eight cores. Before that, four small machines must show that
Java and Node.js are checkpointed on one rented machine and restored on another.

Two more questions need machines. Does the tree keep its speed on real, uneven links (`burst-32` and the evicted `onsale-32`, in turn with c10dbb62)?
Do deltas and cached copies survive a loss of power (`power-16`)?

**The answers.** The shop **misses its target** of 0.5% in all and 1% for each function, in all four runs. The tree was not measured again,
so [the runs at 66d27f4c](burst-on-machines-0.3.md) stand for the burst, and `onsale-32` has no figure. The loss of power has [its own page](power-with-patches.md).

## `shop-32`

One set of 32 rented machines, each with eight cores of an AMD EPYC without AVX-512. Their traffic goes through tunnels that use those cores, and their speeds vary.
Round trips between the four sites were 15 to 55 ms. The product was that of c955ea6f, with the lab's changes below. The command was
`forktree-lab fleet run scenarios/shop-32.yaml --standby on --settle 8s`. Every run was valid, kept every promise and had no wrong answer.
The reports are in [reports/fleet/](reports/fleet/).

| Seed | Lost in all, % | Checkout | Other functions | In all, before the site died | New prices in force after, s (target 15) | Cores busy, % |
|---|---|---|---|---|---|---|
| 59101 | 4.2 | 20.8 | 2.0 to 3.2 | 0.35 | 20.0 | 39 |
| 59102 | 5.4 | 29.2 | 1.7 to 7.0 | 0.65 | 13.0 | 40 |
| 59103 | 6.7 | 37.9 | 2.3 to 5.5 | 0.89 | 16.6 | 52 |
| 59104 | 5.3 | 25.8 | 2.4 to 3.8 | 0.39 | 14.3 | 45 |

The last column is a mean that includes the dead site; the busiest machine had 66 to 76%. Publishing the new prices took 7.1 to 8.4 s, and 5% of the image travelled.

Seed 59105 was ended during its set-up, for lack of time. `--policy replicas` and `random` were not run. A run takes six minutes, of which four are
two warm-ups in a row, `pricing`'s and then the checkout's. Nor were `onsale-200` and `burst-200` run, since the shop missed.
So this is the release's largest real run: 32 machines, and 40,000 calls a second offered.

**The simulator was far too hopeful.** With other rented machines' costs and seeds, it had [expected](../decisions/lost-site.md) the checkout to lose 1.7 to 4.7%.

## Why buyers are lost

These come from the nodes' counters. No fix was tried, so none of the explanations has been tested.

1. **The checkout does not recover from the lost site.** It still lost 15 to 57% in the run's last second, 11 s later. The survivors had 30 to 34 of its 49 rights, where an even spread
   leaves 36, and all were in use. Each instance ran 46 to 65 checkouts a second on eight lanes, which is 125 to 175 ms each if the lanes were full. The sale needs 2,400 a second and got 1,400 to 2,200.
2. **Calls take longer than the quotas suppose.** Two to five seconds after the loss, `pricing` took 29 to 51 ms for 6 ms of work, `seats` 14 to 22 for 8, and `fraud` 21 to 31 for 15.
   Only 25 or 26 of `pricing`'s rights survived, and it made 0.85 to 0.99 offers to another node for each call. The checkout was already losing 5 to 14% in the second before the site died.
3. **7,000 to 9,700 attempts ended on a broken connection,** which alone is 2.8 to 3.8% of all requests, and nearly all that most functions lost. `queue` lost 22 to 30% in the second of the kill, and next to
   nothing afterwards. That is over half a second of the dead site's traffic, where the simulator loses only what was in flight. Our guess is that a killed node's sockets stay open while the kernel frees
   its gigabytes. The generator leaves a site only when all its nodes refuse connections, and goes on sending while they are merely silent.

## What the lab had wrong, and the runs before these

| Run | Result |
|---|---|
| Six nodes on loopback, with 2.5% of the rates and 6% of the heaps, on crowded cores | 32% lost. A machine's generator knew only its own site's gateways, so a dead site's buyers never reached the survivors. They now move, as in `bench` and `sim` |
| The same with that mended, and short warm-ups | 23% lost, mostly refused, with the cores 84% busy. Valid, with every promise kept, but **not a pass** |
| Four machines | Nothing ran: the build had not been copied. They then stood idle for half an hour |
| Four machines | One could not start, since the payment provider and the fleet's clock had the same port. On loopback their addresses differ. The provider now has its own |
| Four machines | All sixteen functions were deployed and cloned. We had allowed 110 s for the set-up, which ran out before the load began |

So the 32 machines were taken without a small run having passed. `--deploy-through` was added for fleets of mixed processors, and these did not need it.
One rehearsal reported negative CPU seconds for a killed node, which is not mended.
