# A server's start: mapping by the kernel, and frozen spares

Test bed, unless another is named: 12 cores of a 32-core Xeon VM that ran nothing else, while the other 20 were busy. Linux 7.3, CRIU 3.17, the shipped checkouts as container images.

A clone took 62 ms (Node.js) or 138 ms (Java) to its first answer, and 140 or 250 ms of CPU. An on-sale starts 90 within three seconds, on cores that its requests need.
A C program that only makes as many mappings, descriptors and threads takes 9 and 21 ms. CRIU alone takes 33 and 86, so no restore that begins with the order can reach 30 and 60.

## Who maps the pages

The pager mapped every shared page with `UFFDIO_CONTINUE`. A small C program gave these ms of one core, for 600 MB and then 1,300 requests of 20 random reads and 2 writes. Two runs, on busy cores:

| | Huge pages: mapping | requests | Small pages: mapping | requests |
|---|---|---|---|---|
| `UFFDIO_CONTINUE` | 32 to 33 | 24 to 27 | 50 | 21 |
| left to the kernel's faults | 0 | 52 | 0 | 79 |
| the same, address and offset aligned alike | 0 | 27 to 32 | 0 | 77 |
| aligned, and registered only to hear events | 0 | 58 to 64 | 0 | 74 |
| aligned, `MADV_NOHUGEPAGE`, populated ahead | 16 to 17 | 24 to 32 | 61 | 28 |

The third row is the roofline, and unsafe, since `MADV_DONTNEED` would bring the file's bytes back. The fourth could be made safe by catching faults just before each event is read, but any registration
turns off the mapping of neighbours, and it gains nothing. Holding `madvise` with seccomp lets a signal fail it. Neither was built.

The third row's fault counts showed that this kernel maps all 512 parts of an aligned huge page in one fault, and most of the last row's time goes on walking them afterwards. So **the node reads one byte of each
2 MiB while the clone is stopped, and registers the mappings after that.** The pager then knows all that it knew before, and freeing, moving and forking need no new reasoning.

- Runs of 16 MB or more are aligned in the snapshot. That added about 9 MB of zeros to Node.js's 831.
- Shared mappings get `MADV_NOHUGEPAGE`. A write would otherwise unmap all of a huge page, and leave 511 parts for the pager.
- Where one read did not map all, as on older kernels, every 64 KiB is read. Doing that everywhere cost 5 to 8 ms more.
- An image in small pages gains nothing, and keeps the old way, in the background.

| CPU for a start and its end, ms | Node | CRIU | Warden | Server | All |
|---|---|---|---|---|---|
| Node.js before, on an EPYC | 88 | 19 | 17 | 14 | 138 |
| Node.js | 31 | 19 | 20 | 19 | 89 |
| Java before, on an EPYC | 140 | 59 | 21 | 29 | 249 |
| Java | 57 | 53 | 24 | about 35 | 169 |

The rows are from different machines. The node's figure is by `getrusage`, and the others by `perf` over nine starts.

## Spares

A pool restores its next clone ahead, and leaves it stopped. Its clocks and the kernel's timers run meanwhile. Sleeps are aged, generators renewed and secrets brought up to date when it wakes.
A fork that finds it half restored takes it anyway. One that comes past `max_age`, or under a changed manifest, does not.

A spare needs a right, room and memory that no instance has, but **the node reports those as free,** so no planner knows of spares. A gift of its right waits until it is gone, and so does an instance that needs its room.
It pins no image while it is frozen. It has about 4 MB of its own in Node.js and 30 in Java, beside its warden. An image that has had one cannot be overwritten by another function's.

| ms to a first answer, medians of 7 or 11 | Node.js | Java |
|---|---|---|
| before | 62 | 138 |
| from a spare | 17 | 34 |
| and one look shows rest, if no thread ran during it | 11 to 12 | 25 to 31 |
| a node's first spare (single starts) | 45 | 42 |
| and it reads ahead what trial clones read of the files | 10 | 22 |
| without a spare, by the sum of its steps | 59 | 125 |

Java's ranges are two snapshots. In some a JVM's overdue cleaning of its compiler's memory takes 7 ms of every clone, and its first sample takes 8 to 10. So Java misses the aim of 19.

A spare counts as an instance for cost, so when to keep one is a trade. `onsale-16 --standby on`, **simulated** with a fleet's costs, three seeds:

| A pool keeps one | Node.js: cost | `clone_ms` | Java: cost | `clone_ms` | p99, ms |
|---|---|---|---|---|---|
| never | 1.48 to 1.50 | 70 | 1.57 to 1.60 | 145 | 39 to 45 |
| with at most two instances | 1.53 to 1.54 | 15 to 70 | 1.61 to 1.62 | 145 | 18 to 19 |
| **and for 0.5 s after a fork** | 1.58 to 1.59 | 15 | 1.64 to 1.65 | 32 | 20 to 25 |
| or for 1 s | 1.59 to 1.61 | 15 | 1.66 to 1.67 | 32 | 15 to 18 |
| always | 1.73 to 1.75 | 15 | 1.77 to 1.80 | 32 | 16 to 19 |

None of those lost over 0.001%. A spare saves no CPU while a pool grows, since the next is restored at once.

Real runs, one each, of a third of that scenario in Node.js: six nodes, a quota of 33 and 6,190 requests a second. Connections were reused, and the second wrong guess below was not yet put right.

| | Lost | p99, ms | Cost | `clone_ms` |
|---|---|---|---|---|
| no spares | 0 | 113 | 1.79 | 106 |
| spares | 0 | 84 | 1.92 | 43 |
| spares, and scheduler turns of 400 µs | 0 | 87 | 1.78 | 40 |

**All miss a cost of 1.7,** since instances filled the quota for much or all of the peak, and spares added more than the simulator says. On busy cores a spare took 14 to about 60 ms, so **`clone_ms` misses 30 there.**
No real run of the whole scenario, or in Java, compares these.

## Wrong guesses

- **Only nodes that run the function need a spare.** A node's first clone is its slowest, and comes when a spike begins. Idle holders now keep one while the function runs anywhere.
- **A woken spare says nothing of a fork's time.** A node whose clones had all been spares then kept its first guess, and forked in bursts for short queues. The simulated Java on-sale had 111 to 154 forks, most with no spare.
  With the restore's time added it has 73 to 75.
- **Sleeps can be aged by the snapshot's true age at the wake.** A clone's clocks lag that by the time that CRIU took to set them, so a sleep ended early by its own clock. They are aged by what the restore used, and the time since.

Not built: more than one spare, so a second fork within a restore's time is slow; more waiting cells; a smaller warden.

Tracing leaves each chunk's first touch to the pager. Where images are copied ahead, a server is now traced only once a child asks. That was not measured by itself.

## Other servers

Those of `test/images`, unchanged, on two nodes, before the last two steps of the table above. Each figure is one start, in ms from order to ready:

| | Restored on order | From a spare |
|---|---|---|
| Tomcat | 150, 150 | 44, 45, 45, 48 |
| Next.js | 126, 128 | 25, 31, 32, 48 |
| Express, which connects to PostgreSQL | 174, 194 | 53, 56, 58, 60 |
| Django, three workers | 122, 190 | 22, 24, 26, 34 |
| nginx and PHP-FPM | 115, 123 | 11, 12, 13, 50 |

```
go test ./internal/runtime/process -run '^$' -bench 'Start/checkout' -benchtime 9x
```
