# Orphans: when to leave a parent, and when to give up

This is of the time when stripes were pushed. [Pulling](pulling.md) replaced most of these rules.

Every chunk verifies by itself, so a dead parent is only a change of source: the child sends its bitmap to another holder
and carries on. The hard parts are telling dead from slow, and not letting one death scatter a whole tree. The decisions
are in `internal/plan/source`, whose `testdata` shows each of them as a timeline.

## What a child does

| It sees | It does |
|---|---|
| a broken connection, a refusal or a bad chunk | dials the stripe's next source at once. Three bad chunks strike a node off |
| 200 ms of silence (parents beat every 40 ms) | the same, and its other stripes pass that node over. Repeated freezes double the limit, and stalls that ended add up to 750 ms |
| a dial with no answer in 250 ms | dials the next source as well, and takes whichever accepts first |
| a sixth of the best rate so far, or under about 260 Mbit/s, and a third of what its other parents give | tries the next source, and goes back unless it is twice as fast. Each failed trial quadruples the wait |
| beats but no chunks | waits 1 s (2.5 s for a parent in its own site), since an ancestor is probably moving, and then searches |
| no source left | searches: asks the holders what they have, 4 at a time and widening to 256 |
| nothing gained or offered for 3 s, and a whole search found nothing | loses the image, which kills its clones |

A child that leaves a silent parent for a worse one dials it again at once, and goes back if it answers within 2 s. A parent
in the child's own site is worth more still, since any other brings the stripe over the site's link again (scenario `home`).
A child whose own ticks run late allows it 16 times that delay, up to 2 s, and so misses the freeze target while it is
starved itself. And if the parent is slow only because it is waiting too, it gets 3.2 s. [stalls.md](stalls.md) has the
rest of what tells a busy parent from a dead one.

A search attaches only to a node that has a chunk the child lacks, and prefers one that has them all. So a child cannot
wait on its own descendant for good, even when a planner's feeds form a cycle (`TestCycleIsBroken`).

## Measured

`BenchmarkRescue`: from the signal to a real parent process until another holder has accepted the child. Median and worst
of five, on one 32-core VM shared with other work (load average 58-73), with modelled links.

| | Same site | Every path 60 ms | The same without a spare (commit c482d07) |
|---|---|---|---|
| crash; the target is 100 ms | 17, 32 ms | 94, 98 ms | 224, 245 ms |
| freeze; the target is 300 ms | 214, 234 ms | 274, 281 ms | 404, 413 ms |
| crash, with no fallback in the feed | 16, 28 ms | | |
| crash, with no holder: until the image is lost | 3.14, 3.15 s | | |

**The first version missed both targets between sites.** A new connection takes three round trips: TCP, TLS and the
hello. Now each stripe dials its next source while the parent is still well, and says nothing on that spare until it is
needed. It costs one handshake for each stripe.

## Choices that were reasoned, not measured

- **Beats, not a timeout on chunks.** When an ancestor dies, everything below it stops getting chunks at the same moment.
  With a timeout they would all run to the publishers, which is the hot parent again. A beat also means "that is all I
  have", so a child can tell a slow parent from one that is itself waiting, and the node nearest the trouble moves first.
- **A clock that stops with the child.** The machine counts at most 30 ms for each tick. A node that wakes from a pause
  has heard nothing, and would otherwise leave every parent or declare its image lost.
- **Leaving a slow parent is a trial.** A node cannot know how fast its network should be. On one that is slow everywhere,
  moving for good would walk every node up to the root. In the `crawl` scenario a 100 s transfer makes four trials, and
  returns from each.
- **No message says "lost".** A descendant may reach a holder that its parent cannot, so each node decides for itself.
  They stall together, and so they decide together.
- **A bulk parent hears of a faulted chunk once it has arrived,** not when it is asked for. Otherwise the death of the
  lazy link would leave a chunk that nobody sends.
- **The three seconds count from a holder's last offer too.** They used to count from the stripe's last chunk alone, so behind a very
  slow parent they were spent before it died. In scenario `slow` the image was lost 1.9 s after the death, and is now after 3.1 s.
  We found it when 52 of 208 orphans were killed on an overloaded machine, half a second before the others reached the other holder.
  But nobody is asked for an offer until a stripe has waited 1 s (2.5 s on a parent in its own site), and a parent that died just before
  left its orphans 1.0 s in that scenario. So a parent now counts as offering until its last sign of life, unless it has told a probe
  that it has nothing. Without that exception, each level of a tree whose root has died would wait three seconds of its own.

## Limits

- The spare covers only a stripe's next source, for 8 s. A second failure, or a search, pays all three round trips. And
  acceptance is not speed: on a long path the new connection still has its slow start to go through.
- An only holder that is frozen or cut off for more than about 3 s costs the image. A later fetch starts from nothing.
- With 400 holders all behind a partition, the verdict takes 5.2 s (scenario `lost`).
- A lazy link is replaced when it breaks or freezes, but not when it crawls. Bulk streams then resolve the faults.
- Losing the last packet of a burst costs TCP at least 200 ms, which looks like a freeze. That costs a move, never an
  answer. No real lossy network was tried.
