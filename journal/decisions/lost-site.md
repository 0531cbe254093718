# A site is lost at the peak

All figures are simulated. [shop-placement.md](shop-placement.md) has the rules for copies and clones, and the final results.

## The problem

The busiest of four sites has 43% of the buyers. When it dies, the others get 75% more at once, and its rights stay with it, since no
clock takes a right back. With the first three changes below in place, `shop-32` still lost 0.6 to 1.2% in all and 6 to 13% of its checkouts.

## The roofline

What was in flight on the dead site is lost in any case: 0.09% of all requests, and 0.45% of the checkouts, which take 80 to 100 ms.
So the limit of 1% leaves about a hundred checkouts.

A checkout holds a lane while it calls four functions. At 80 ms, 2,400 a second keep 24 instances busy, and at 110 ms 33. An even spread
of its 49 rights leaves 36. So the survivors suffice only if the dead site held little more than its share, and if nothing slows the calls.
Once something does, the checkout is full, its requests hop between sites, and it stays slow for seconds.

## What we chose

| Rule | Why |
|---|---|
| A surge is copied for as far as the site can get rights | Each site made room for the whole quota, for every function, just as the buyers arrived. With calls replaced by direct traffic, this alone took `shop-32` from 0.71% to 0.27% (six seeds) |
| A site keeps no more spare rights than its share by nodes | They followed the images, so four holders in one site could draw them all. The shop has images everywhere, and gained nothing: 0.31% for 0.27%, which is within the seeds' spread |
| Priority counts in standby | See the other page |
| Functions in a chain of calls run instances for the buyers that each site would inherit | Their starts otherwise wait for each other |
| Such a function's busiest site stays at its share while the quota is tight | A slow moment below read as more demand above. The site drew 16 to 19 rights where it needed 13, and kept them |
| No rights are recalled from its sluggish nodes to other sites | A copy slowed `rates`, which lost its rights in that site. `pricing` then called another site, looked slow, and lost its own |
| A caller spills at 75%, and only as far as the lead has found room | One hop costs less than four queues. Sites near their limit otherwise swapped half of their requests |
| The tail of many open requests is not routed as slow | One checkout over 100 ms made nodes prefer another site's free lanes to their own site's, where one frees every millisecond |

Each of the last five was then taken out by itself. `shop-32`, just before 30458dd0, seeds 101 to 112 (to 120 for the first row). Lost, in per cent: mean, worst.

| | In all | Checkout | Worst other function | Runs with a function over 1% |
|---|---|---|---|---|
| All rules of both pages | 0.095, 0.113 | 0.45, 0.58 | 0.21, 0.49 | 0 of 20 |
| None but the first three | 0.415, 0.709 | 4.35, 8.08 | 0.20, 0.25 | 12 |
| No reserve of instances | 0.100, 0.117 | 0.52, 0.64 | 0.19, 0.34 | 0 |
| No limit on the busiest site | 0.104, 0.204 | 0.45, 0.54 | 0.34, 1.96 | 1 |
| Recalls from sluggish nodes | 0.096, 0.113 | 0.46, 0.58 | 0.21, 0.49 | 0 |
| Callers spill as others do | 0.104, 0.201 | 0.46, 0.55 | 0.32, 1.81 | 1 |
| Any slow request counts | 0.104, 0.154 | 0.45, 0.55 | 0.32, 1.09 | 1 |

**With the others in place, no one rule matters much, and a single run over 1% may be chance.** They back each other up. Each gained more
when it was added, but the simulator then let a restore stall its whole node (until 7d54b20e). The reserve then took the checkout of
`shop-faults-16` from 1.5% to 0.8% (six seeds). It costs 1.6% of the shop's instance-seconds.

The margin is thinner with the [measured costs](../measurements/reports/fleet/costs-32.yaml) of rented machines, given eight cores. Five seeds:

| The busiest site may have | In all | Checkout |
|---|---|---|
| 85% of its own load, or its share | 0.144, 0.266 | 0.94, 2.60 |
| **Only its share** | 0.114, 0.129 | 0.58, 0.74 |
| `--policy prestarted`, at 20% more instance-seconds | 0.104, 0.129 | 0.62, 0.89 |

As built, a site also gets its own load if the others could not nearly take over.

**That result did not last.** With these costs `pricing` keeps about 25 instances busy, and 25 to 27 of its rights survive. So small changes decide it:

| Checkout lost, % | Seed 101 | 102 |
|---|---|---|
| d173d62c | 0.72 | 0.52 |
| 927bc042 | 0.64 | 3.36 |
| 9339b7cd | 1.68 | 4.69 |
| The same without 3ef101cb's rule for rights | 1.19 | 3.60 |

We did not find whether a commit is at fault, or only moved the chances. The busiest site still held one right over its share, which is the
margin that keeps noise from moving rights. Taking that away is the next thing to try.

## What failed

bc476602 has these, and 72c34f37 removes them. Three seeds each, before 7d54b20e.

| | Checkout lost, % |
|---|---|
| Budgets by a request's whole duration, so that a full checkout refuses sooner. A tighter limit on rights came with it | 2.2 for 1.8 |
| Clones of a called function drawn to its callers' nodes | 1.4 for 1.1 |
| Other functions pushed harder off a chain's nodes | 1.05 for 1.1 |

We first limited only the rights that the busiest site might ask for. That did little: it drew them early in the ramp, when there were plenty,
and its reserve then kept them in use. The limit now holds for its instances too.

## The advice

`status` and `schedule` take a site to strand the rights of its own buyers' instances, or its share if that is more. They know the buyers from
the requests since the nodes started, so a sale that comes from elsewhere needs more. They count room once across functions, but not memory.
