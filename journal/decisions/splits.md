# One lead, whichever nodes die and whichever links are cut

**Problem.** Two trials from outside, on nine real nodes in three sites.

- Only the last-named node of each of the first five sites could lead. With those three dead, each site led itself for good, and a sale
  in one site lost 51 to 61%.
- With one site cut from the lead's site alone, it followed a lead of its own. That lead heard of no other site, so every buyer was refused,
  beside idle instances that could be reached.

## Dead nodes

Every node is now a candidate, in one order that all share: the same five, then a node of each site in turn. Trying them one after another
would take 0.6 s for each death, and probing them all would cost every planner a connection to every node. So a leader that is overdue is
probed with the next three, and each round that nobody answers is eight times as wide. The sites' planners stand early in the order,
since they are already connected to each other and answer in one round trip. Members find their planner in the same way.

The old follower also looked at its deadline only when it reported, which an idle node does twice a second. It now has its own timer.

## Cut links

Three ways were weighed, and only the last was built.

1. **Move the lead to a site that reaches all.** There need be none.
2. **Let sites report to every lead that asks.** The second lead could give advice, but two could not both move rights or share out a hold.
3. **Go round the cut.** A leader that is overdue is also probed through three other nodes, and messages then take the way that answered.
   The direct link is tried twice a second. There is still one lead with the whole picture, and no decision had to learn of a second.

The lead must then know who cannot reach whom. Each planner probes the sites that it is told to spill to, and names those that miss two
rounds. To the lead such a pair is a minute apart, so spill and the tree avoid it by their usual rules. A site that reaches no holder has
the image brought to the nearest site that reaches both.

## Measured

Simulated: a sale enters one site two seconds after the fault, at 70% of what the rest can carry (`internal/lab/sim/split_test.go`).

| | Cases | Failed before | Worst loss before | After |
|---|---|---|---|---|
| any three of nine nodes dead | 504 | 55 | 45.8% | 0 |
| any pair of three sites cut, at a quota of 72 | 18 | 13 | 23.0% | 0.011% |
| a site that reaches one of six others | 6 | 6 | 4.2% | 0 |
| 10 to 98% of 96 idle nodes dead or frozen, the lead among them | 60 | 56 | | |

A case also fails if the survivors do not agree one second after the fault. None fails now. On real processes the two reported cases, and a cut
site with no copy, lost none of 825, 214 and 825 requests (`test/faults/split_test.go`).

The checks between sites cost a site's planner 24, 23 and 43 more messages a second at 100, 800 and 4,000 nodes, beside about 1,600. Members and the
lead send what they did.

One more thing turned up. A hold that named nodes could not get the right of another site's last, idle instance, and failed after 28 s. It now recalls it.

## Readiness

A node cannot tell from its own table whether anyone can serve: a function at rest with slow forks is listed nowhere. The lead can, so it says
when the nodes that it hears have had no instance, and no image, right or room for one, for 1.5 s. A node that is cut off ends up as its own lead,
and tells itself. Load is no part of that, so overload cannot fail `/readyz`.

That was not enough, as we saw on rereading: a site can hear the lead through a third, while every instance is behind the cut. So a node
is also unready when its table lists others and none has answered for a second.

## Limits

- Requests make one hop between sites. A site whose only instances are behind a cut needs an image and a right to move first.
- Rights move through etcd, so a site that reaches no voter with a quorum keeps what it has.
- The second holds for round trips of up to 60 ms. Of twelve idle fleets of 800 with 5 to 99.5% dead, one of the three with 99.5% had not agreed by then.
- Without etcd, a site with two rights and no image may be left unused. That cost 4.6% of a sale that needed 93% of the surviving rights.
