# The working set first

**The problem.** In 0.1 a lazy clone started once faults looked quick, and then met every lookup as a fault of its own.
It took requests from instances that could have answered them, and the default lost more than `full-only`. No copy can beat
the wire, so a lazy fork can only win by needing fewer bytes. When buyers all want one show, requests read about 1,400 of the
checkout's 10,216 chunks. But which ones changes at the moment of the spike, so the deploy cannot know.

**Test bed:** one 32-core VM that was shared with other work, at a load average of 100 to 300, with each run held to 14 of its cores.
Runs that are compared were made in turn. Only large differences mean anything. The quiet runs and those on separate machines are [marked](#where-each-mode-wins).

## Seeing what requests read

| Way | Why not, or what it cost |
|---|---|
| Clear a serving clone's page table | Only `MADV_DONTNEED` clears it, and on a page that was written that loses data. The worker would need its own `pagemap` inside the sandbox |
| Report every first touch through userfaultfd | About 90 round trips a request through a node that is overloaded just then |
| Idle-page tracking | It needs root |
| **Read a new clone's page table** | It has touched nothing else, and nothing is changed. A spike forks new clones anyway |

Only the last was built. Up to four clones of a burst of forks are traced, on a node that has children, or on a publisher whose queue stands,
since its room is full before the first child has connected. A full node replaces one instance, if forks are cheap. With no child nothing is read.
A server's clone is traced by its pager, which puts off filling the rest of its memory for 2 s.

**Wrong guess: `MADV_NOHUGEPAGE` makes the table exact.** The kernel (7.3) still mapped a whole 2 MiB folio for one read, and a tenth of the offers gave a set of
4,100 to 5,200 chunks. It maps no neighbours in a range that is registered for write protection. With that, and no page ever protected, the set had 1,373 chunks after
30 requests and 1,494 after 1,500.

A block of 32 chunks joins the set once four of them were touched, so after those 30 requests it held 424 chunks that none had touched yet. The rest of
the growth is some 200 lone chunks all over the heap, which is why more than one clone is traced. Misses fell from 0.5 a request at 30 requests to 0.06 at 600.

The deploy's own hot chunks travel in the catalog and not in the manifest, whose format older nodes must still read.

These faults showed only in whole runs:

- Clones that were forked a moment before the spike brought the old show along, and children needed 2,900 chunks where 2,100 do. Now only the latest burst of forks counts.
  A copy that is already under way when the hot set moves still gets both shows.
- In three runs of seven, one holder's children began to serve 2 to 3 s after the other's. In one of them the only traced clone seems to have been retired before the spike, while its set
  still counted as known. So a publisher now traces the forks for a queue whatever it knows. In another we suspected the pause between two looks, which grew with a look's length, and bounded it.
  The third came after that, at a load average of 270, and **its cause was not found**: seven runs with logging did not repeat it.

## One prediction

A request is expected to miss `inside x the set's missing share + outside x the rest's missing share` times. `outside` is measured, as the touches that the set did not
foresee. `inside` is the count of the deploy's hot chunks, about 145, where we estimate some 90 for a request; that delays clones by a few percent of the set's time.
Times the measured fault time, this is the stall that routing adds to the node's wait and planning takes from its speed. Clones serve only while the stall is within an
eighth of the deadline, and three standard deviations more misses would fit in half of it. They are started 100 ms before the set is expected, and are not ready until then.

**Wrong guess: starting clones early is free.** At first they started once three quarters of the set had come. With `working_set: 1` the set is the image, so they forked on cores
that the copy needed, and made faults on it. Simulated `burst-320` on small machines took 7.8 s to scale out, against 4.6 s for `full-only`. The missing term was the lead: the set must come
200 ms before the whole image, or the fork is a full one. That gave 4.5 s. The same run showed that the simulator let a fault wait on after a bulk stream had brought its chunk.

## What was left out

- **Holding the rest back while other nodes lack their set.** A simulated rule that knew of every node saved 4 to 20% of what was still lost in the two `one-show` scenarios, and the copies
  ended up to 0.5 s later. A real rule would know less.
- **Faults smaller than a chunk.** 64 KiB takes 0.2 ms at 2.5 Gbit/s, where we measured faults of 10 to 50 ms in a site and 45 to 130 ms between sites, most of it round trips and waits for a core. A page would save
  up to two round trips on a connection that has gone idle, but on 0.06 misses a request. And sixteen pages of a chunk would be sixteen faults, each with a hash of its own.
- **A priority for faults in the network.** They have a connection of their own, bulk streams give way after each chunk, and the link model's queue is about a millisecond. What remains is the
  wait for a core. A fault that is still waiting now counts in the fault time.
- **Touching pages on all cores** when a node has no standby memory (commit 7811143). On four nodes with `--standby off`, a scale-out took 1.47, 1.96 and 3.00 s with it and 1.46, 1.82 and 1.79 s without,
  and each copy took 0.6 to 1.1 s more CPU. With small pages on four threads it took 1.87, 1.80 and 1.63 s against 1.60, 1.50 and 1.38 s. There were no idle cores here, so small machines of their own may differ.
  It began at the order to copy, which the planner gives at the first sign of a surge.

## Where each mode wins

Checkouts lost by eight real nodes in four sites, with two holders and the 600 MB heap. The load jumps to 3,200 requests/s of 12 ms for 14 s, which needs few cores.
Each figure is one run.

| Links | `working_set` | default | `full-only` | `lazy-only` |
|---|---|---|---|---|
| 1 Gbit/s | 0.1 | 6.9% | 25.6% | 4.0% |
| 1 Gbit/s | 0.1, seed 2 | 13.2% | 51.7% | 4.8% |
| 1 Gbit/s | 0.1, seed 3 | 6.6% | 25.8% | 7.4% |
| 1 Gbit/s | 0.1, seed 4 | 7.6% | 24.2% | 6.2% |
| 1 Gbit/s | 0.1, Node.js | 31.8% | 51.1% | |
| 1 Gbit/s | 1 | 21.3% | 21.5% | 22.2% |
| 10 Gbit/s | 0.1 | 1.3% | 4.6% | 2.2% |
| 10 Gbit/s | 1 | 2.9% | 3.8% | 13.8% |

Seeds 2 and 3 gave 11.7% and 9.2% when they were run again, against 19.9% and 6.1% for `lazy-only`. So on slow links `lazy-only` was ahead in four pairs of six. It serves a little while the set arrives, and
had more late answers in all but one. The Node.js checkout's set has about 3,400 chunks, and its clones take longer to start.

`one-show-16` itself needs more than these 14 cores: they were 90% busy, and the default lost 28.5% against 28.0%, before the faults above were mended.
Afterwards, beside more other work, it lost 55.3% against 55.6%. Simulated, it loses 1.7% against 15.7%,
and `one-show-32` 1.6% against 5.9%. With 300 requests/s and a scale request on twelve nodes, no lazy clone was started in five runs. Up to 10 answers were late, as were up to 8 with `full-only`.

Later, with nothing else running:

| Test bed | Links | `working_set` | default | `full-only` |
|---|---|---|---|---|
| One 32-core machine, `one-show-16`, five seeds in turn | 2.5 Gbit/s | 0.1 | 4.2% (4.8) | 17.4% (19.8) |
| 32 separate machines, `one-show-32`, one pair | 2.7 Gbit/s | 0.1 | 11.8% | 21.8% |
| The same, `onsale-32`, one pair | 2.7 Gbit/s | 1 | 3.4%, with no lazy clone | not run; `lazy-only` lost 3.4% |

With a tenth of the heap in use the set and the code are about a sixth of the image's bytes. Deciding, connecting and slow start take 0.1 to 0.3 s in either mode.
So a lazy fork's loss tends to a sixth of a full one's on slow links, and to the same on links so fast that only that time is left.

With `working_set: 1` lazy forks cannot win. A request makes about 90 reads, each after the last. With half the image here and faults of 10 ms it waits 450 ms. It waits under 30 ms only once 97% has
come, and even then a clone does a tenth of its work.

## Near the end of a copy

The last paragraph holds for fast links. On a slow one the last fifth of an image takes most of a second, and a near parent answers a fault in a few milliseconds.
Clones now also start if they would be in time, and could give four answers before the image is whole. The stall may be a quarter of the deadline, where it was an eighth.
And clones that cannot serve sooner are started 100 ms before the end, so that they are ready at it.

| Simulated, one seed | `varied/slow-links-16` lost | `burst-16` lost, and ready |
|---|---|---|
| Before | 2.09% | 2.68%, 0.88 s |
| Started ahead of the end | | 2.53%, 0.83 s |
| and served near the end | 0.93% | |
| and with a quarter of the deadline | 0.30% | |
| `lazy-only` | 0.10% | |

A third of the deadline made no clear difference in `one-show-16` or `orphans-16`.

With a deadline of seconds the first version started clones on a third of an image, whose first answers would have come after the whole of it. Hence the four answers. Peers each make the
same faults, so with a parent in another site the new starts wait for the last tenth, and requests for the last fiftieth.

**Wrong guess.** We blamed those faults for the 1.30 to 1.47 images that entered a site in `TestImageEntersASiteOnce`, and so does the message of 032d5c32. But 1.30 remained, and was there before.
A publisher's image had stopped keeping its compressed chunks, and sent them plain. With that mended it was 1.04 and 1.14.
