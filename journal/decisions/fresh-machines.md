# Why Java lost on a fresh machine

**Problem.** At one request at a time, Java's on-sale [lost 1.3 to 13%](receipts.md) whenever it was a machine's first run, and next to nothing afterwards.
A rented machine is always fresh.

## The cause

Two runs in a row on a new virtual machine of 32 cores, at 04995846, under `perf record -a`. Seconds of CPU are for the 11 s of the sale.

| | Lost, % | p99, ms | In `clear_page_erms` | In copying pages | Idle in the ramp's three seconds, % |
|---|---|---|---|---|---|
| The first | 0.16 | 169 | 22.1 | 4.0 | 15, 13, 15 |
| The second | 0 | 76 | 1.4 | under 1.3 | 27, 23, 34 |

Both took 6 GB of new memory, 3.3 GB of it while clones started. A Java clone never reuses its young generation within a sale, so it takes 35 KB of new pages for each request.
The host supplies a page only when it is first touched, and the guest sees that as a slow write: about 14 µs a page. The second run got the pages that the first had freed.

## Options

| | |
|---|---|
| A small young generation | Not built. In the ramp a clone allocates about 20 MB, so only a very small one would help, and real programs would then promote their garbage |
| Huge pages for the heap | Not built. They spare the guest's faults, and not the host's |
| Touch memory and free it, once | Not built. Some hosts take free memory back within a minute |
| **Hold touched memory, and free some at each start** (2b061f73) | Chosen |

Such ballast [once lost](touched-memory.md) to a blank image. But a clone's own pages cannot be made ahead, and the kernel does hand out first what was freed last.
The cushion is at most 288 MB, and no larger than the node's largest image of a server. It takes only standby memory that nothing else wants, so **a node whose standby is full has none.**
The kernel may take it back. It is made again 15 s after its last piece went, on a quarter of a core.

| A new machine's first run, with the cushion | Lost, % | p99, ms | In `clear_page_erms` | Idle in the ramp, % |
|---|---|---|---|---|
| Seed 911 | 0 | 25 | 7.9 | 38, 29, 34 |
| Seed 921 | 0 | 40 | under 1.3 | 41, 31, 30 |

These are two other machines, and they also had the [JVM's tidying](start-cost.md#a-second-look). A machine is fresh only once, so there is no run in turn.

**What it costs.** The work is moved and not saved. An idle node holds up to 288 MB more. The lab waits for it, so its runs with servers take up to 20 s longer.
A long sale on a fresh machine still pays for first touches once the cushion has gone.
