# A burst that never ended

**Problem.** Simulated on the costs of 320 small machines, `burst-320` lost 99% with seed 223, and with seed 1: two of the six that we tried.
The scale request failed after 28 s.

The trace showed that the harm was done in the first 200 ms. A sender limited what it had outstanding at a node only after that node's first
refusal, and the 318 senders forwarded nearly all their requests to the two holders until those refusals came. Turning them away took the holders
seconds. Streams got no answer meanwhile, and the tree [scattered](../measurements/real-machines.md#still-open).

A holder cannot defend itself, as reading a request to refuse it is the cost. A limit in the plan would come a round of planning too late. So
**a sender starts slowly**, as TCP does. It may have its share of 1,000 requests outstanding at a node of another site, two at least, and
each answer adds one. In a fleet of nine that share is 111, and is never felt. A request that is held back only by this waits, and is not refused.

After a refusal a sender rested 20 ms, which from 318 senders is still thousands of refusals a second. The rest is now a millisecond for each
node of the fleet, up to 300.

| Lost, and seconds until the instances were ready | Seed 223 | 1 | 2 |
|---|---|---|---|
| before | 99.3%, never | 99.4%, never | 51.6%, 6.2 |
| the slow start | 53.9%, 6.4 | 61.4%, 6.6 | 44.1%, 5.8 |
| and the longer rest, then for near nodes too and with no cap | 48.8%, 6.0 | 55.2%, 7.8 | 42.3%, 5.7 |

**Seeds 101 to 300, as built** (`forktree sim scenarios/fleet/burst-320.yaml --costs journal/measurements/reports/fleet/costs-320-b.yaml --seed N`).
All 200 requests ended ready: after 5.4 s at the median, 7.2 s at the 95th percentile and 12.9 s at worst. The median loss was 44%, and
223 lost 48%. Two runs were not at capacity when their ten seconds of load ended: seed 177 (12.9 s; before, it never was) and
158 (9.4 s; before, 5.7). We did not find out why those are slow.

| Means of seeds 2 to 4: lost, and cost | Before | After |
|---|---|---|
| `onsale-800` | 0; 1.219 | 0; 1.217 |
| `burst-800` | 7.55%; 1.318 | 7.09%; 1.310 |
| `faults-800` | 0.002%; 1.221 | 0.001%; 1.213 |
| `varied/stalls-100`, 24 seeds, which scatter by 9 points | 39.0%; 4.61 | 40.7%; 4.38 |

The later runs also have the changes of [splits](splits.md). None of this was tried on separate machines.
