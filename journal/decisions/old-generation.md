# The snapshot's heap as an old generation

A Go instance now always collects garbage, and keeps its memory until it stops. In a clone the snapshot's objects are frozen, and only the
pages that the clone has written are roots. That costs no more processor time than rebirth did. It replaces [the earlier design](garbage.md).

## The problem

A collection in a clone read the whole shared heap and copied much of it. So a clone did not collect, and was reborn from its snapshot every
few thousand requests, which forgot whatever it had in memory. To spare programs that kept something, 392 lines of `sed` made Go's channels,
locks, atomics and logs report their use, and any sign of state turned the ordinary collector on. That guess [missed some programs](../bugs/bug-j60-batcher-with-no-timer.md), and
cost the others six times the processor time: with one ticker, `onsale-16 --standby on` lost 23%.

## Options

The figures in this table are from a prototype on the 600 MB checkout, three runs of 30,000 requests each. They do not compare with those further down, which a busier machine gave.

| Option | CPU for each request | Worst request | |
|---|---|---|---|
| Rebirth | 97–140 µs | 8–17 ms | Loses state |
| Go's collector, paced by the dirty budget | 673–765 µs | 0.8–1.3 s | Fetches the whole heap in a lazy clone |
| Go's collector, paced as usual | not measured | | Each clone would take a replica's gigabyte |
| A write barrier that is always on, with a remembered set | not built | | Slows every pointer write, and Go leaves the barrier out of writes to fresh memory |
| **Written pages as roots** | 110–118 µs | 40–69 ms | Chosen. A write to a private mapping makes a copy, so the kernel has the set already |

## How it works

The code is in `internal/runtime/wasm/gopatch/_go1.26`, and the host's half in `worker/collector.go`.

- **Freezing.** Before the snapshot, all spans leave the allocator's lists, and a bitmap notes their pages. Marking tests that bitmap before it looks a pointer up, so it
  reads no old metadata either. Arenas that hold only old spans leave the list that each cycle walks. Holes in old spans need no plugs, since nothing is allocated there.
- **Twice.** The snapshot may allocate after the freeze, and hang that on an old object. No clone has written that page. So each clone freezes once more as it starts, which takes a few spans.
- **Roots.** Each megabyte of old addresses is one of Go's root jobs, and asks the host about its 256 pages. The prototype did all in one job, which was its pause. A page that is written after its
  job has run is the write barrier's concern. Global variables are skipped in the same way, in blocks of 256 KiB. Goroutines' stacks are always read.
- **Written** means that `/proc/self/pagemap` has the page as present or swapped, and not the file's. A page that has not arrived, or that the kernel took back, is neither. Asking touches nothing.
  The worker drops `CAP_SYS_ADMIN` before it opens that file, which would otherwise show physical addresses.
- **Thawing.** Any collection outside a clone, as in a refresh, first makes the old spans ordinary again. A refresh collects only once refreshes have allocated an eighth of the heap, so a small one stays a small change.
- **Pace.** A clone collects after a quarter of its dirty budget, or as GOGC says of its own live data if that is more. Every instance takes at most half of the room that is left under 85% of its limit.
  A large allocation that would not fit collects first. Go's limiter of the collector's time is off unless the program sets a memory limit, since falling behind a hard limit is a crash.
- **Idle time.** The SDK's loop [used to spin](../bugs/bug-j210-collection-in-a-handler-hangs.md) while a cycle was open. Now it marks 64 KiB, and then looks for a request. In the same way it gives free memory back, and
  stands in for the monitor thread that forces a cycle every two minutes.

**"Never" was the wrong goal.** The plan was that a clone never frees an old object. But a dead old object on a written page is still a root. The last link of a queue that began in the snapshot so keeps
every later link, without bound. And a table that is replaced whole needs room three times where a server needs it twice. Both end in a crash (`TestQueueThatBeganInTheSnapshotDoesNotLeak`,
`TestTableThatIsReplacedWholeDoesNotLeak`). So a clone thaws for good once its own live data exceeds both the snapshot's and its budget, or three quarters of its room. By then it has allocated as much as a full collection reads.
Freezing again after that was not built: such a clone shares little any more.

## Measured

One 32-core VM, **busy with other work** (load average 45 to 106), so times are about twice the prototype's and the worst requests are mostly waits for a core. The 600 MB checkout with no service time,
uniform keys, one request at a time. The three kinds ran alternately, three times. A clone got 30,000 requests, which is eight cycles, and a replica 200,000.

| | CPU for each request, µs | p99, ms | p99.9, ms | Worst, ms | Most private memory, MB |
|---|---|---|---|---|---|
| c10dbb62, rebirth | 183, 226, 271 | 0.9, 4.2, 6.2 | 3.9, 9.6, 16.8 | 10, 36, 47 | 45, 42, 45 |
| A clone now | 152, 211, 253 | 1.2, 3.4, 2.6 | 4.8, 12.1, 12.2 | 30, 56, 24 | 41, 40, 41 |
| A replica now | 185, 189, 157 | 2.6, 1.5, 1.5 | 9.6, 5.5, 6.7 | 79, 57, 70 | 1,027, 1,026, 1,026 |

The second row also lacks the edits that watched channels and locks, and their share of the gain was not measured. An earlier pair of runs, not alternated and with those edits still in, was worse: 252 to 273 µs against 176 to 203.

A cycle of that clone stops the world for 0.1 to 0.9 ms, and marks for 30 to 55 ms of that machine's clock, in slices, once in 3,700 requests. By then 23 MB of offers have been written to.
Reading the page map was 1.6% of the worker's time. `PAGEMAP_SCAN` might halve that, but needs Linux 6.7, and was not tried.

The on-sale with it is in [on-sale-0.3](../measurements/on-sale-0.3.md).

## Tests

`TestCollectorAgreesWithAModel` sends seeded commands to a guest with 17 kinds of container, all made before the snapshot. It puts, swaps and reads nodes, sets finalizers, cleanups, weak pointers and pins
on old objects, and uses `unique` and `sync.Pool`. The model is in the test's process. Freed memory is overwritten. It runs in a clone before and after the thaw, in a lazy clone, while the kernel reclaims pages,
after three refreshes, and in a replica. With the scan of written pages taken out it fails in the first or second request, and that is a test too.
It also passed once in a lazy clone of a dense image, and with two more seeds at 400 requests a stretch, where the default is 60.

Each of these faults was then put in by itself, and a test failed for it.

| Fault | How it showed |
|---|---|
| The last word of a page is not scanned; large global variables are not | A wrong answer |
| An object that begins on the page before is not scanned | A crash |
| An arena stays dormant when an old object gets a finalizer; a thaw forgets finalizers | A crash |
| Old spans' bitmaps are recycled; so are their pin bits; the page reclaimer sweeps them | A crash |
| A refresh collects without thawing | A crash |
| The clone does not freeze again | **Nothing, at first.** The guest now allocates after the freeze, and it crashes |
| No thaw; no ceiling on the goal; no collection before a large allocation | Out of memory |
| The clone collects the old heap | Two cycles fetched 163 MB |
| No collection when idle | 100 MB were never given back |

The machine had no swap, so a swapped page is tested only as an entry of the page map.

## Patching Go

| Option | |
|---|---|
| `-toolexec` with `sed` | What there was. Unreadable, unknown to Go's cache, and it could not add a file |
| A fork of Go | Not tried. Users would have to fetch and trust it |
| **`-overlay`, from patch files** | Chosen. Go refuses an overlay in its module cache, where a downloaded toolchain lies, so `GOROOT` is then a symbolic link to it |

`go-gitdiff` parses and applies the patches. It wants exact line numbers, which differ between releases, so each hunk is first found by its own lines, which must occur once.
Releases are admitted by name. Hashes of the patched files would be too weak, since the collector relies on files that it does not patch.

Go 1.26.0 to 1.26.12 differ in nothing that the collector relies on, and the stress test passes in clones and after refreshes with each. `TestLargeObjectsGetTheRoomThatGarbageHolds` fails with 1.26.0 to 1.26.2.
Those link a 32 MB buffer for FIPS entropy into every module that has crypto, and the test's object then does not fit its limit.

## What is left

- Linear memory is not compacted, so near the limit one very large object may not fit where the sum would.
- A snapshot with very many goroutines has their stacks read in each cycle.
- A kernel that does not mark a file's huge pages in the page map makes them look written. That is right, but slow. It was not tested.
