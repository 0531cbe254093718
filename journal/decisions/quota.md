# Keeping the quota

**Problem.** 800 nodes fork without asking, in milliseconds, through partitions and restarts, and the total must never
pass the quota.

| Option | Why not |
|---|---|
| Ask a counter before each fork | a round trip between sites, and etcd, on every fork |
| Leases that expire | trusts clocks, and a frozen node's instances are still there after its lease |
| Pass rights from node to node in messages | a node that restarts with an empty disk no longer knows what it held or gave |
| **Rights in a ledger, spent locally** | moving them needs etcd, and a dead node strands its own |

These were weighed, not measured: the first three break a promise or the rule that etcd is off the path.

**How it works.** A right is permission to run one process. Rights lie in parcels, which are keys in etcd under their
owner's name. Only the owner spends a parcel, in one transaction that deletes it and writes new ones with the same sum.
So there is no shared counter to contend for, and no read before the write. A node stops counting rights before it sends
the transaction, and counts them again only on a definite failure. An instance holds its right from before its process
exists until it has been reaped. `TestPursesNeverExceedTheQuota` runs this against late views and random timing.

**Where rights go.** To running instances, then to the forecast, then to fill the room of nodes that hold the image, and
the rest evenly. All rights are handed out ahead, so with etcd down all but those in mid-gift are still usable: requests
spill to wherever the rights are. The lead plans images for both cases, rights moving and rights stuck. At a full quota some are
recalled from running instances ([uneven-nodes.md](uneven-nodes.md)).

## What we found

- **An outage could have frozen most of the quota.** Rights on their way are unusable until the ledger answers. At the
  start of a ramp most idle nodes are told to give. So a node first checks that the ledger is up, and only then sets
  rights aside.
- **A restart could race its own last gift.** The old process's transaction may still be in flight while the new one
  reads its parcels and uses them. The catalog now fences off earlier processes of a node when it opens.
- **Even shares starved real need.** Rights were kept for forecast shares while a neighbour had a target it could not
  meet, and a hold near the quota stopped short in 18% of the simulator's random schedules. What is asked for now comes
  before what may be.
- **A hold chased the rights.** Just after a deploy all rights are on one node. `scale 12` put its instances there,
  and again where the rights went next, and 18 ran. Holds are now divided by room and stay where they run; they go to
  where the rights are only when those have failed to move for a second.

## Lowering the quota while nodes are away

A frozen node's rights cannot be taken. With 6 of 12 on one and the quota lowered to 4, the others destroyed all of
theirs, the deploy failed after 30 s, and no request was answered in the next 90 s. With the quota at exactly 6 the
deploy would have succeeded, with the same result.

| Option | |
|---|---|
| Put the old quota back when the deploy fails | Not built. The function is down for those 30 s, or for good if the deploying node dies. |
| **Ask the holders first, and refuse** | Nothing is published, so nothing changes. Costs one probe of each holder, only when a quota falls. It cannot cover a node that freezes a moment later. |
| **Let the others stop at the new quota** | For that moment. Up to 4 + 6 instances exist, which is within the old quota; the deploy says that the new one does not hold yet. |

Each of the last two has a test with a frozen node, which fails without it. If the absent nodes hold less than the new
quota, the others still give up as much as it takes, and may be left with a single right.

That test later failed once: the others were left 3 rights instead of 4. The lead still believed the frozen node's last
report, and counted on it to keep one. A surplus now stands for 1.45 s, by when a silent node has been missed, before any
right is destroyed. `TestLoweredQuotaIsLeftToTheNodesThatAnswer` fails without that. A node that freezes in the last moment of
the wait can still leave the others short, until it is back.

## The last right was destroyed

A voter froze while a quota fell from 20 to 2, and nothing sold for 3.8 s. We guessed that the last right had been given to a node that was
waiting for that voter. The record of answers says otherwise. The last instance stopped 0.8 s after the freeze, on a healthy voter, and
when the waiting nodes came back, three ran: so they had kept rights that they had been told to destroy.

Orders said "destroy three", and were repeated every half second while the rights still showed in reports. One that arrived just as the
first had been done took three more. The ledger allowed it, since the others' orders were stuck, and then refused theirs. The logs do not show
orders, so this is inferred. But toy nodes with a lagging ledger do the same, whenever a gift ends just as a round begins.

| In `TestSomeInstanceRunsThroughoutTheLoweringOfAQuota` | Timings, of 88, that leave no instance |
|---|---|
| Before | 15 |
| Orders say how many rights to retain, and rights that are set aside count as gone | 1 |
| Also, rounds are 1.45 s apart, and nothing is recalled while there is a surplus | 0 |

In that one, a node had not yet set its rights aside, and the next round chose them as the ones to be left. The quota's argument
is untouched: all this only makes gifts smaller.

## A later revision ended the wait

A deploy stopped waiting for its lowered quota as soon as it saw a later revision, which we took to have set a quota of its own. A refresh
sets none, and another deploy may set the same. With a node frozen, a deploy from 12 to 3 that a refresh overtook reported success over 7 processes.

The wait now follows the function's record, whatever its revision, until the rights fit the quota in force. A deploy fails if that is
higher than its own. Changes of traffic end with the same wait. They take effect first, so a rollback is not delayed, but its answer is.

## Never all on one node

A node with room for the whole quota, and all the buyers, was given every right, or forked them all just after its deploy. Its death
then stopped the function until an operator removed it.

While another node has the image and room, a node now gets all but one right at most, and one is recalled if it runs more. A site that wants
the whole quota fetches a second copy, so that the last right need not serve from afar. A limit of half would strand less, but
would send more requests on a hop; it was not built. A request that names nodes is obeyed, and a hold of the whole quota keeps its instances.

- Before, real nodes in two sites or three still ran a quota of two on one node after 90 s (`TestFunctionOutlivesTheNodeThatHadAllItsBuyers`).
- The rule applies only where one node has room for the quota. Simulated, `onsale-800`, `faults-800`, `onsale-16`, `chaos-16` and all of
  `scenarios/varied` lose and cost exactly what they did (three seeds).
- We also simulated quotas of 2, 4 and 8 with nearly all buyers in one site: three fleets, two ramps, loads of 0.8 and 2 times the quota, three seeds.
  In 107 of the 108 pairs the loss moved by under 0.1 points. In one it rose from 38.2% to 39.9%, which the other two seeds lost either way.
