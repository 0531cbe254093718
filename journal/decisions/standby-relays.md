# A standby copy relays its chunks

**Problem.** After a deploy, 800 idle nodes took two minutes to hold the image, and 128 took 51 s. A copy takes 6.6 s at its pace of 100 MB/s. A parent had to be whole and fed two
children, so each level of the tree cost a whole copy, first between sites and then within each. And a quarter of a site filled at a time unless its links gave 300 MB/s, which rented ones do not.

**The least** at that pace is one copy, after the 3 s of calm that follow a release: 9.6 s.

| Simulated, from the deploy until every node holds 600 MB | A site of 48 | 20 sites of 2 | The 800 nodes of `full/sale-800` |
|---|---|---|---|
| Whole parents | 23.2 s | 32.2 s | 52.7 s |
| **A parent may be one whose copy has begun** | 11.4 s | 12.0 s | 14.1 s |
| And a planner searches again as soon as it has a new parent | 9.9 s | 11.9 s | 10.7 s |

The second row was kept. The third needs a second timer, and a site that can reach no source would search at every step. Neither the links nor `plan/source` needed a change:
a child already waits for a parent that is still receiving, and goes elsewhere below a third of the pace. A copy never begins again below its own former children, in a site or between sites.

**Any number of nodes now fill at once if they have no buyers.** The simulator's links are fast, so it does not show that gain. On eight rented machines, the rest after one deploy came in 29 s, for 40 s with
the first change alone; those were different machines, and one run each.

## Left open

- A copy takes 8 to 14 s on rented machines, since it may use half a core and [new memory is slow there](fresh-memory.md). An idle node could drop the throttle and the pace, but only a paced copy makes huge pages.
- A disk cache relays nothing, and each node fills one image at a time. The shop's sixteen images were not at rest after two minutes.
- Standby copies now run beside the next deploys. Sixteen took 146 s on eight machines, against 109 s on eight others; the cause was not separated.
