# Round trips in a burst

**The problem.** Simulated `burst-800` was ready after 1.30 s, and the wire's floor is 0.50. Every order was out by 0.03 s. But the median site had 1% of the image only after 0.22 s
even with the first change below, and after 90% the last tenth took 0.17 s, where the link needs 0.05.

**Test bed:** the simulator, with the scenario's seed, and one run each. Its model of handshakes and slow start, and its costs, are unchanged. To save time the load ended
once the request was ready, and in the rows marked light it was a twentieth. **None of this has run on separate machines.**

| Each row adds to the last | Median node whole | Ready |
|---|---|---|
| Before | 1.16 s | 1.30 s |
| 64 connections into a site, not 16, and [clones started ahead](working-set.md#near-the-end-of-a-copy); light | 1.07 | 1.20 |
| A peer is given 10 ms of work, not 40; light | 0.97 | 1.11 |
| The tree counts 40 ms for crossing a site; light | 0.97 | 1.06 |
| A request that is met is reported at once; as built, at full load | 0.96 | **0.99** |
| The same, with a holder in every site | 0.56 | **0.43**, by lazy clones |

With seeds 401 to 405, at cce0a3d6, it was ready after 1.04, 0.98, 1.04, 0.98 and 0.93 s. By then the time to cross a site could no longer justify overloading a link, as a property test had caught it doing.

- **More connections.** Each begins with ten packets, so four times as many save two round trips. In `burst-16` they alone took 0.83 s to 0.78. Their number follows the bytes
  that the path holds, so a slow or short path gets none, and neither does a small image.
- **Shorter queues.** A chunk enters a site at one node and leaves from another, and waited in that pair's window. The 40 ms cover a peer that is kept from its cores. With
  nineteen peers the others fill the link meanwhile, so the queue now shrinks with the group, to 8 ms.
- **Reports.** The last instance's news waited for a period at the site's planner, and for two more on its way through the lead.

## What gained nothing

Each is against the 1.06 s above.

| Variant | Ready |
|---|---|
| 4 stripes | 1.15 s |
| 16 stripes, two variants | 1.11, 1.12 |
| 16 exporters in a site | 1.08 |
| Queues of 4 ms | 1.08 |
| 80 ms for crossing a site | 1.08 |
| Thieves wait eight turns at most | 1.05, with 1.03 images into a site for 1.01 |

The three round trips of a handshake remain. Dialling ahead needs the tree before the spike, and an idle connection starts slowly again in any case.
