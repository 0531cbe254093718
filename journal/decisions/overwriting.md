# One image in another's memory

Idle memory now holds images, so a spike of a function that is not among them finds no [blank](touched-memory.md). Freeing
one image and faulting in another would bring back the cost that the blank removed. So the new image overwrites the old.

**Test bed:** one 32-core VM, shared with other work (load average 12-40). `BenchmarkMemory` in `internal/depot` moves
600 MB of synthetic data over loopback TLS in four stripes. Figures are means of **two runs**, and CPU is both ends'.
Differences under a fifth mean nothing, and the times are noisier than the CPU.

## Where the image goes

| Into | 444 MB on the wire: time | CPU | Data that compresses far better: time | CPU |
|---|---|---|---|---|
| fresh memory | 770 ms | 1.61 s | 373 ms | 1.25 s |
| a blank | 172 ms | 1.02 s | 123 ms | 0.68 s |
| **another image** | 139 ms | 0.98 s | 182 ms | 0.81 s |
| the same, cleared for a lazy clone meanwhile | 152 ms | 0.95 s | 153 ms | 0.84 s |

Overwriting is as good as a blank. But an idle image has no touched arena for compressed payloads to pass on, and the
checkout's would be 416 MB of fresh pages. In the right-hand columns the successor still kept them all. Now it keeps only
the stripes that a child is following, and a later child gets plain chunks.

## What has to be cleared

We expected that snapshots leave their empty chunks out, and that those would show the old heap. They do not: every chunk
travels, and fills its whole place. The danger is elsewhere. A clone gets a descriptor of the whole file, so userfaultfd
guards only a clone that behaves. One that pries could read the tail, and every chunk that has not arrived.

- **Clearing everything first** takes at least 33-39 ms for 600 MB on one core (measured beside arriving chunks, which it skips).
  It would delay every fetch and its children by that.
- **Clearing only what is needed** was kept. Each 64 KiB slot knows whether it holds zeros, its own chunk or foreign bytes.
  The one function that hands the file out first clears what is still foreign, so no runtime can forget to. A full fork
  clears only the tail, and for a lazy one the clearing runs while the code arrives. Holes are skipped, and stay holes.

The saving is small, and the benchmark cannot tell the two apart by CPU. The gain is that chunks flow from the start.

## Sealed files

A clone must not be able to resize or write the file, and a seal cannot be lifted. So:

- **It cannot grow.** Every file is made twice as long as its image, ending in a hole. A successor may be that large.
- **It cannot shrink, nor have holes punched.** A smaller successor holds the surplus, which counts against the limits.
  A demand accepts up to its own size. A standby copy accepts a sixteenth, and otherwise takes fresh memory, slowly.
- **It cannot be renamed.** Only the code's file, which is always new, is named for the snapshot. The checker reads that.

The depot counts its clones, but a miscount would now show one function another's heap. So the kernel is asked too: it grants
a write lease only on a file that nobody else has open or mapped. If it refuses for 50 ms, the image is freed instead.
A lease does not see references to pages, so [an image that a cloned server has had](../bugs/bug-c8-heap-in-anothers-socket.md) is always freed.

## The pace of a standby copy

It is held to 100 MB/s and half a core, and makes each huge page as it reaches it. Touching them all first would leave its
children with nothing for seconds. In a chain of three (`BenchmarkStandby`, fresh memory) 600 MB took 8-11 s, and no child
left its parent. Slowness is not free: a hop costs 3.9-4.1 CPU-s when it rests every millisecond, and 3.4 with rests of 5 ms,
which were kept. A hurried hop into fresh memory costs 1.6.

## Without payloads, the file or the plain image?

| The parent sends from | 444 MB packed: time | CPU | Data that compresses far better: CPU |
|---|---|---|---|
| payloads in memory | 139 ms | 0.98 s | 0.81 s |
| its file, in the page cache | 476 ms | 1.21 s | 1.01 s |
| its file, not in the cache | 369 ms | 1.62 s | 1.41 s |
| the plain image, 600 MB | 172 ms | 1.19 s | 1.28 s |

Payloads save a fifth to a third of a hop's CPU, which does not pay for 416 MB on every idle node. A cached file costs no more
CPU than the plain image and sends fewer bytes, so it is used if it is an eighth smaller. A cold one is not. On loopback, where
bytes are free, the plain image was quicker; we did not measure the choice on a real link.

## The disk as a second tier: not built

| Into an overwritten image, 444 MB from | Time | CPU |
|---|---|---|
| the node's own file, in the page cache | 47 ms | 0.35 s |
| the same, not in the cache | 181 ms | 0.89 s |
| another node, on loopback | 139 ms | 0.98 s |

A warm file is memory by another name, at two thirds of the image's size. A cold one was no better than the network, though this
disk gave 2.5 GB/s, probably from its host's cache. By arithmetic a 10 Gbit/s link needs 0.36 s, and a cloud volume of 125-250 MB/s
needs 1.8-3.6 s. Every release would also write the image to every disk. It could pay with local NVMe behind links of 1 Gbit/s.

## Over the limit for half a second

An outside check of nine nodes with a limit of 130 MiB saw `standby_bytes` at up to 220 MiB for a poll or two, often just after a deploy.
We suspected a blank that was freed late, and images that were feeding children. Reading the code found three other causes:

- **An image began to count by the clock.** Its 2 s wait for a first clone ended with nobody acting on it, and the blank and the
  payloads gave way only at the next sweep, up to 0.5 s later. A test saw 9.2 MB under a limit of 4.3. Now a timer ends the wait and
  makes room under one lock.
- **A preload was a demand.** So it stood outside the limit while it loaded and for those 2 s, though nobody waited. It is now placed
  and counted like a standby copy. It is not made one, since that is paced, is cancelled by any demand, and does not time the disk.
- **A preload was a use.** For the function's idle time, that kept a canary or an image larger than the limit on a node that had run nothing.

[What stays outside the limit](../../docs/operations.md#the-standby-limit) is listed for operators.

## Tests that were wrong at first

- The soak with room for one image overwrote none: its two functions run nearly everywhere. With a third that is mostly idle,
  45 s overwrote 12.
- The fault test first slowed its node to 10 Mbit/s before the lazy fork. The code alone then took most of the 20 s that a
  scale request has, and one run in four failed. The link is now slowed that far once the clones run.
