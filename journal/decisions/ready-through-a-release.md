# Staying ready through a release

**Problem.** A node with no instance dropped its image as soon as the revision was replaced. Its successor came as a standby copy: after
3 s of calm, to a quarter of a site at a time, at 100 MB/s. By that arithmetic a site of four was short of 600 MB images for half a minute after
every reprice or renewal, and the manual said not to release before a sale.

## Options

| Option | Result |
|---|---|
| Patch the old image in place | Not built. The node has no usable image meanwhile, deltas read from anywhere in their base, and a server's memory is never reused |
| Keep within the standby limit, and take turns | Kept only for nodes whose memory limit cannot hold both: a quarter of a site at a time |
| Each node fetches the successor by itself | Not built. New data would come from two nodes, with no tree |
| **Keep the old image outside the standby limit, and let the planner send the new one** | The node counts as one that runs an older snapshot, so the tree, the 40 s bound and the commands' wait apply as they were |

The idle node may clone the old image meanwhile. It may not after a rollback or the rotation of a secret, nor if the instances are replicas;
it then keeps the image only as the patch's base. A successor takes fresh memory, since as a copy for demand it would have overwritten
another function's standby image.

**What it costs.** An idle node holds two images for a few seconds. And a function with no instance can now answer from the old revision
for those seconds, which `--wait 0` shows. One fault test had relied on the opposite, and now waits as the command does.

## How many at once

A quarter of a site at a time made each further turn cost 1.2 to 2.5 s, so a site of four could not have had new data in force in 10 s.
All now go at once. On sites of three that took "in force" from 7.8 to 7.3 s, in one run each.

Nodes then get the image at the same moment. In a Java run that replaced all of a node's clones at once, a third to a half of the buyers were lost in the
seconds of the change-over. A node now replaces a server's clones one at a time. **That gain was not measured by itself.**

## Sixteen nodes on one machine: two wrong guesses, and a miss

We kept [the throttle](rollout.md) for up to 20 s, lest a release that lands in the ramp take shared cores from it. With six nodes that
looked right. With sixteen, the copies took 7 to 17 s, ran on through the ramp, and left buyers with stale prices:
[11 to 24% were lost](../measurements/reprice.md). We blamed the throttle, since an unthrottled node patches the Go checkout in 0.2 to 0.4 s. A copy is
now held back only on a node with two instances or more, and for 3 s.

That did not cure it. The first Go run on a fresh virtual machine still took 10 to 12 s for each copy, and the second, with the same code, 1.2 to
1.9 s. Even the publisher's load from its own disk was as slow, so it is not the patch. The likely cause is that sixteen second images are 11 GB
that the machine has never touched, and that its host supplies slowly. That is inferred and was not traced, and it explains less well why
Node.js, run third, took 15 to 17 s.

Letting the nodes of a shared machine go in two halves would have the second half reuse the pages that the first frees. That was written,
but not measured, so it was not adopted.

## Sealing at the peak

Sealing and indexing on sixteen goroutines cost 244 buyers in the second of the publish, with Node.js on twelve cores. On two thirds of the
idle cores it cost none, and took 0.4 s longer (one run each). With a floor of two workers a publish on 32 busy cores took 8 to 10 s, so
the floor is now a quarter of the cores.

## Left open

The miss above. A node that had the old revision only on its disk is not ready from there until the new one has been cached.

On an overloaded machine, three functions were rolled back at once, and requests were refused in both of two runs (4 of 1,445 in the second). The cause was not found. One
candidate is that a node with no instance has nothing to clone after a rollback, until it has the image again.
