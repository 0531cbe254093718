# A server's clones, with no tuning

Test bed: one 32-core VM, shared with other work at a load average of 50 to 300, so only figures taken in turn can be compared. Linux 7.3, CRIU 3.17,
OpenJDK 17, Node.js 20.

[A later page](cheap-starts.md) has the kernel map the pages, and restores clones ahead.

At 0.1's defaults a new clone of the Java checkout took 1,580 µs a request against the warm server's 357, and had 402 MB of its own after 1,000 requests. The Node.js
checkout did better only by four flags, a library of its own and three lines of manifest.

## Who takes the faults

Sharing was not the default because every mapping stayed with the pager for good, and because `mremap` could end in `SIGBUS`. Mapping 600 MB, in ms of one core:

| | Small pages | Huge pages |
|---|---|---|
| `UFFDIO_CONTINUE`, all at once | 44 | 38 |
| the kernel's own faults | 71 | 50, or 2.4 if address and offset are aligned alike |

The last is tempting, though a write splits its huge page, and the checkout writes all over. But without minor faults, `MADV_DONTNEED` brings the file's old bytes back. Its event
comes too late to start catching them, since the thread runs on once the event has been read. Holding the call with seccomp would let a signal fail it with `EINTR`, in programs
that never look. Turning the range into anonymous memory takes ptrace, and a mapping for each freed page.

So shared mappings stay registered, and **the pager maps all their pages as soon as the image is whole.** It copies the other pages, and unregisters the anonymous mappings, where a JVM's
young generation lies. It does not if a shared mapping has ever been free to move, since that may then lie anywhere. A growth past the file's end now fails with `ENOMEM`.

At first all that ran in the background, and a Node.js clone took 35 ms from its first instruction to its first answer, one fault for each hot chunk. Mapping those beforehand takes 5 ms, and left 13.

The fuzzer now also runs while the image becomes whole. In 150 s at a load of 300, no clone was wrong. Killed as unsure:

| | lazy | becoming whole | whole |
|---|---|---|---|
| copied | 24 of 102 | 1 of 57 | 18 of 216 |
| shared | 20 of 74 | 1 of 53 | 12 of 217 |

A child's missing page could be taken for a freed one once its parent has had them all, which would end most of those kills. We did not, since the kernel may also unmap a shared page.

V8 scatters its heap, and collects it when it finds itself idle, as a clone with its clock moved does. The example had a library and a flag against those. Both are now in the library that every server gets.

## Warming up

The parent's CPU for each request, and its compiled code, by the requests so far:

| | 250 | 2,000 | 4,000 | 8,000 | 16,000 | 32,000 | 64,000 |
|---|---|---|---|---|---|---|---|
| Java, µs | 1,960 | 1,205 | 1,000 | 580 | 664 | 318 | 255 |
| its code, KB | 3,484 | 6,984 | 7,624 | 8,228 | 8,920 | 9,200 | 9,260 |
| Node.js, µs | 640 | 398 | 164 | 149 | 161 | 161 | 152 |
| its code, KB | 736 | 940 | 976 | 984 | 988 | 988 | 992 |

Time is too noisy to stop by. Executable memory that is no file's is not, and it also tells which servers have a compiler at all. **Our first rule, under 2% of growth in a round, was wrong:** a small
Node.js server gains 2 bytes a request for ever, and warmed for 512,000. The rule is now in bytes for each request.

With one sample, of key 42, a Java clone threw away 17 compiled methods at its first real requests, mostly for numbers with more digits, and spent 30% of its first seconds' CPU compiling. Hence `samples`.

A longer warm-up also let timers fire near the checkpoint. One that opened a connection after the node had closed the others left it dead in every clone, and 15 of 15 served an old price, with only a warning.
The node now closes them up to three times, looks again after the checkpoint, and starts over if it finds a new one.

A JVM's snapshot had 785 to 841 MB after a single sample. With a collection that shrinks the heap, and another that grows it back untouched, it has 730 after 64,000. One collection would leave G1 no room for a
young generation. `-Xshare:off` took 10 of the 13.6 MB that CRIU reads into each clone, and some 10 ms. We took it out again,
since later JVMs refuse it beside options such as `-XX:AOTCache`, which a server could not undo.

## Why 3 ms become 6

`BenchmarkHold` sends a clone one 3 ms checkout after another. At a load of 250:

| µs for each | Median | The server's CPU | Its threads' wait for a core |
|---|---|---|---|
| Node.js | 3,833 | 750 | 616 |
| Java | 3,863 | 950 | 1,833 |

The handler's clock covers only its own 3 ms. Accepting, parsing, answering and closing lie outside, and with cold caches a request costs four or five times the CPU that it does in a tight loop. That makes 3.85 ms.
The rest is waiting: a request needs a core at least four times, for the server, its timer, the node and the next request, and Jetty adds two hand-overs. With the cores 90% busy, 24 Java clones served under 4,000 requests a
second, which is 6 ms each. WebAssembly hides those waits by [lining up its next request](next-request.md). A server would start on that at once, beyond its `concurrency`.

In that run compilers took 4 of the clones' 29 CPU seconds, and page faults 1.4. No one cause was left. Not built: connecting ahead, which would lose a request to a worker that exits meanwhile, and
[reusing connections](server-connections.md), which is worth the most.

Scaling took an instance with eight lanes for eight instances, even if it computes on one thread. A deploy now compares the median times with one lane and with all, and a request counts for its time divided by that concurrency, or by the requests
beside it if those are more.

## Made ahead

A node unpacks an image's code when that arrives, and keeps two cells waiting, whose wardens get their files through a socket. That moves the warden's own start, 11 ms of Go's initialisers, out of the fork.
CRIU is not started ahead, which would save 5 ms. A restored clone would count against the quota.

## Forks that feed on themselves

A node forked for any queue of over 12 ms, which is what a WebAssembly fork takes. A server's takes 60 to 150 ms of a core, so queues grew meanwhile: a real run went from 10 instances to its quota of 48 at
1,800 requests a second. `onsale-32`, simulated on four cores, one seed:

| Java | `--standby on`: lost, % | cost | `evicted`: lost, % | cost |
|---|---|---|---|---|
| as it was | 0.127 | 1.63 | 0.57 | 1.64 |
| **forks only for a queue that outlasts a fork** | 0.006 | 1.54 | 0.79 | 1.63 |
| and a first fork is known to be slow | 0.002 | 1.54 | 0.68 | 1.62 |
| and room counts as capacity only under 30 ms | 0.002 | 1.54 | 0.57 | 1.62 |

The last two add constants for little. The rule made the rival `cold` lose 24% and not 15, so cold starts do not follow it.

The simulator's costs for servers are rounded from these benchmarks. They have not been checked against a run on separate machines.

## Results

```
go test ./internal/runtime/process -run '^$' -bench 'Start/checkout' -benchtime 9x
go test ./internal/runtime/process -run '^$' -bench CloneAgainstServer -benchtime 3x
go test ./internal/runtime/process -run '^$' -bench Hold -benchtime 1500x
```

From container images, on eight cores that were shared, at a load of 110 to 200:

| ms to a first answer | A node's first clone | A later one | The last of eight |
|---|---|---|---|
| Node.js | 109 | 60 | 146 |
| Java | 154 | 112 | 299 |

| Java, medians of three | The warm server | A new clone |
|---|---|---|
| The first 1,000 requests: median, µs | 576 | 698 |
| Requests a second, after 5 s | 4,873 | 4,719 |
| A full collection, ms | 185 | 181 |

Both have the same client, which opens a connection for each request. **A Java clone misses 60 ms.** CRIU takes 60 to 90 of its ms, a third of that in stopping and starting 63 threads with ptrace. Hot chunks take 15 to 20, and the wait for rest 25.
A node's first clone also reads its libraries through FUSE.
The comparison with the warm server was made while the JVM still had `-Xshare:off`.

**The on-sale was not met here.** A quarter of `onsale-16` with `--standby on`, on 18 cores of which other work took 55 to 65%, lost 9% with Node.js, and 12 and 27% with Java, at costs of 2.1 to 2.7. Half of it with Node.js lost 27%, before
forks were made sparing. Every promise was kept. The cores were never quiet, so these runs say only what happens without them.
