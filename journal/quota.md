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
