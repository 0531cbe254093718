# Touched memory, and what a hop costs the requests beside it

In `onsale-16` twelve nodes take a 600 MB image at once. The transfers were bound by CPU, and starved the requests that
they were meant to relieve. Creating pages was 36% of the profile. On a virtual machine it is worse than it looks: this
one hands free memory back to its host within seconds, and every first touch then stops a core.

**Test bed:** one 32-core VM, shared with other work. Every row is **one run**, and "other" is the CPU that other work
took during it, so only large differences mean anything.

## With and without

Four holders feed twelve nodes the real checkout (450 MB on the wire) at 10 Gbit/s, with next to no requests. CPU is that
of all sixteen nodes over 3 s, link model included.

| Before the spike a node holds | Forks | A transfer | Nodes' CPU | Other |
|---|---|---|---|---|
| nothing (`--reserve-mb 0`) | full | none done in the window | 49 s | 44 s |
| nothing | lazy | over 5.5 s | 66 s | 12 s |
| ballast, freed when a fetch starts (commit aefa1da) | full | 2.9-3.0 s | 60 s | 15 s |
| **a blank image** | full | 0.78-0.92 s | 26 s | 9 s |
| the same, again | full | 0.75-0.87 s | 24 s | 19 s |
| the same, with the changes below | lazy | 0.78-0.87 s | 20 s | 31 s |

The first three rows depend on the host: at a better moment the ballast version took 1.3 s. One hop alone shows far less
(now `BenchmarkMemory`; means of four: 2.15 CPU-s fresh against 1.28 touched, but 1.84 against 2.34 beside a load average
of 70). It is many nodes touching fresh memory together that collapses.

**Ballast** was anonymous memory that the kernel could take back. It could spare only the host's faults, and only if the
kernel handed the same pages out again. **A blank** is the image's own file and arena, already made and mapped, and not
tied to a snapshot. Chunks are unpacked straight into it.

## Huge pages

Most systems turn them off for shared memory, but `MADV_COLLAPSE` gets them anyway. One thread, one 600 MiB file:

| CPU, ms | Small pages | Huge pages |
|---|---|---|
| creating the pages | 425 | 292-1,115 |
| filling them | 105 | 81-95 |
| a clone's first 40,000 random reads | 50 | 4-5 |
| unmapping that clone, as each rebirth does | 67 | 5-8 |
| freeing the file | 144 | 3-4 |

We hoped that huge pages made on demand would make a reserve needless. The first row says no.

## Lazy clones on pages that already exist

A lazy clone used to rely on holes. A blank has none, so the first version (895af9a) served full forks only. Now such a
clone registers for userfaultfd's *minor* faults too: it has no page until the node maps it, and the node maps only
verified chunks, up to 2 MiB a fault. Once the image is whole the node steps aside. Punching holes into a blank was ruled
out: when the kernel cannot split a huge page it writes zeros instead, and a clone would read them.

## What it costs when idle

- **An image's worth of memory, 1,086 MB for the checkout,** on each node that lacks some function's image. There is one
  blank however many functions there are, so a second function that spikes within 15 s gets fresh memory.
- It counts under `--memory-limit-mb` and is the first thing given up. The kernel cannot take it back, so the node reads
  the machine's and its container's free memory once a second, and lets go when less than the blank's size is left.
- Making it takes half a core at most. Twelve nodes together needed between 5 and 34 s.
- A node that loads its stored copy has no blank, so the publishers' clones run on small pages.

## Yielding to requests

A receiver pinned to two cores takes in 600 MB of synthetic data while four processes answer 3 ms requests through it.
Each figure covers three transfers; a range covers two or three such runs.

| Bulk chunks are handled by | At 10 Gbit/s: transfer | CPU | requests' p99 | At 2 Gbit/s: CPU | p99 |
|---|---|---|---|---|---|
| two goroutines a stripe | 0.27-0.44 s | 0.41-0.70 s | 28-132 ms | 0.86 s | 6.4 ms |
| **one a stripe** | 0.27-0.44 s | 0.44-0.56 s | 19-61 ms | 0.82 s | 6.5 ms |
| one chunk at a time | 0.57-0.69 s | 0.61 s | 11 ms | | |
| a thread a stripe at nice 10 | 0.40-0.61 s | 0.67 s | 9 ms | | |
| two threads at nice 10 | 0.53-0.70 s | 0.74 s | 35 ms | | |
| the same, with two more Go processors | 0.40-0.62 s | 0.67 s | 6-7 ms | 1.14 s | 5.5 ms |

The fifth row is priority inversion: a thread that the kernel sets aside keeps its Go processor. The last row looked like
the winner, and was built with four threads at nice 5 (commit dc1188b). **It lost on the whole job.** In a shortened
`burst-16` transfers took 1.5-2.0 s against 0.9-1.3 s, and 44% was lost against 31% (a run whose generator fell behind).
Beside heavy other work, transfers all but stopped. In a spike the transfer is the relief, so it must not yield much. And
on a 2 Gbit/s link it cost a third more CPU for next to nothing.

What was kept costs the transfer no share: an instance asks the kernel for turns of 400 µs (Linux 6.12), which lets it
take a core on waking. Beside three busy loops on one core, a 3 ms request went from a mean of 4.7 ms and a p99 of 15-17 ms
to 4.0 ms and 8-9 ms. A node with two cores and a 10 Gbit/s link still delays requests by tens of milliseconds while
an image comes in.
