# What a start costs

**Problem.** On full cores a step is lost to the processor time of its starts. On quiet cores one took 59 ms in Node.js, 116 in Java, and 11 for a Go function
with its blank process. The target for servers was 0.6 times that. **It is missed.** Go's waves lose next to nothing now.

Test bed: five cores of a 32-core Xeon VM whose other cores were busy, so all times are about 1.5 times the quiet ones. Linux 7.3, CRIU 3.17.

## Servers

The checkouts as container images, from snapshots that were some minutes old. Each row is `perf record -C` over 20 starts with their first answers and ends, in ms
for each. Two runs. The warden's code did not change, so its column shows the noise.

| | Node | CRIU | Warden | Server | All, with the kernel's threads |
|---|---|---|---|---|---|
| **Node.js** before | 33, 38 | 19, 19 | 16, 16 | 15, 14 | 91, 95 |
| fewer calls to look at threads | 32, 34 | 19, 18 | 16, 15 | 16, 14 | 88, 86 |
| and holes bridged, and compiled code shared | 22, 23 | 17, 17 | 16, 16 | 14, 15 | **73, 76** |
| **Java** before | 42, 45 | 39, 43 | 16, 17 | 63, 69 | 168, 183 |
| fewer calls to look at threads | 43, 41 | 44, 42 | 17, 16 | 69, 68 | 189, 180 |
| and holes bridged, and compiled code shared | 39, 36 | 44, 41 | 16, 16 | 75, 68 | 186, 172 |
| **Java** before, in a later pair of runs | 52, 48 | 52, 47 | 19, 18 | 80, 70 | 215, 192 |
| with all that, and its class archive shared | 41, 41 | 37, 38 | 16, 16 | 77, 78 | **179, 182** |

That is 0.8 times in Node.js, and about 0.9 in Java, where the noise is nearly as large. "Before" is the commit before these changes, and not c03f4e22.
The first change also holds for older snapshots. The others are made as a snapshot is taken, in a form that earlier releases read.

- **Holes.** V8 leaves 256 KB unmapped wherever it has freed a page, so the heap was 140 mappings. The kernel maps a huge page in one fault only if it lies wholly in one mapping,
  and else 64 KB. The snapshot now holds zeros for small holes, which adds 2% to it. Mapping ahead fell from 19 ms to 9. A program can notice: such a hole is no longer free for `MAP_FIXED_NOREPLACE`.
- **Compiled code,** 9 MB in Java, was copied since it can be run. The node saves 5 ms, and the server pays for the pages that it then writes.
- **Class archives.** A JVM relocates its own, so CRIU copied 11.8 MB of changed file pages into each clone. It is now 1.5. `-Xshare:off` did the same, but classes that a clone
  loads later would come slower. `-XX:ArchiveRelocationMode=0` would fix the archive's address, which the JVM varies for safety. Sharing changed pages of any file would be wrong after `MADV_DONTNEED`.

What stands in the way, in the same units:

| | Node.js | Java | It would take |
|---|---|---|---|
| Filling and emptying page tables for 700 to 800 MB | 14 | 17 | Huge entries, which the first write to each undoes |
| CRIU | 17 | 37 | A restorer of our own. Its bare start is 4.5, and it steps each of Java's 57 threads through its last calls |
| The warden, with its namespaces and cgroups | 22 | 22 | A small program of its own. Its work is 3, and the rest is mostly Go's start in a 100 MB program |
| The server's overdue timers and first request | 7 | about 50 | Having the parent do them. The JVM frees its compilers' memory every 5 s and sweeps its code, and Jetty's timeouts load classes |

## Go functions

Go runs the initialisers of all packages that are ready in the order of their paths. A worker imported `net`, `math/big`, `path/filepath` and `runtime/debug`, which sort late, and
so waited for 336 packages. Without them it waits for 125. A blank worker now takes 10.7 ms for 16.3, and 1.8 MB for 4.2. Without `runtime/debug` it cannot free a replica's garbage, so it makes none: the first try left 10 to 16 MB in each.
The warden cannot follow, since `archive/tar` needs `path/filepath`.

A blank process was replaced 20 ms after it was taken. So the waiting ones saved a wave no processor time at all. They are now replaced once no start has come for 250 ms, and there are four
for two. A server's spare cells wait likewise, which was not measured by itself. The simulator still models two that are replaced at once.

`forktree-lab bench scenarios/hard/waves-12.yaml --standby on`, with seeds 41, 42 and 43, in turn:

| | Lost, % | p99, ms | `clone_ms` | Forks | Cost ratio |
|---|---|---|---|---|---|
| c03f4e22 | 11.7, 6.0, 5.6 | 256 to 292 | 79 to 119 | 279 to 316 | 3.8 to 4.6 |
| [instances stay between waves](lulls.md) | 4.9, 2.0 | 232 to 269 | 111 to 151 | 73 to 75 | 6.1 to 6.5 |
| and the worker starts early | 1.2, 1.7 | 197 to 210 | 101 to 126 | 65 to 75 | 6.2 to 6.3 |
| **and four blanks, replaced after the wave** | 0.01, 0, 0.01 | 77 to 128 | 32 to 36 | 76 to 86 | 5.6 to 6.1 |

The last two rows also have other changes of that day, to admission among them. With all of them, seeds 44 and 45 lost nothing, and 10.3 and 7.2% while a test suite ran on the same five cores.

`hard/step-16` was cut down to the five cores: three nodes, a quota of 15, and 62 to 1,406 requests a second, in 100 ms and not 300. With `--concurrency default` and two seeds it lost
nothing. Its p99 was 25 to 32 ms in Go, 70 to 86 in Node.js, and 16 to 19 in Java. It was not run at full size, nor on c03f4e22.

## Wrong guesses

- **Looking at threads is a tenth of Java's start,** so cheaper reads would show. They are within the noise: most of that time is the kernel's, in making the files' text.
- **`getrusage` of the children counts a clone.** It misses processes that end with their namespace, which was two thirds of Java's cell.
- **GnuTLS's constructor is much of CRIU's start.** Without it `criu --version` took the same 4.5 ms.

## A second look

Four quiet cores each of a 32-core EPYC VM, with `perf record -C` over 40 starts with their first answers and ends, 35 s after the checkpoint. One run each, side by side. In ms:

| | Node | CRIU | Warden | Server, and the kernel's threads | All | Times |
|---|---|---|---|---|---|---|
| Node.js, c03f4e22 | 36.8 | 23.1 | 18.9 | 22.3 | 101 | |
| Node.js, 4eddf801 | 26.6 | 21.0 | 18.9 | 20.9 | 87 | **0.86** |
| Java, c03f4e22 | 62.7 | 57.4 | 20.0 | 67.4 | 208 | |
| Java, 4eddf801 | 44.4 | 44.2 | 19.7 | 54.3 | 163 | **0.78** |

**0.6 is still missed.** The [cushion](fresh-machines.md) is not in these figures. It clears up to 96 MB ahead for a start, which was not timed.

- **The JVM now tidies up in the parent.** The checkpoint waits until 5.2 s after the compiler's last real work, which adds up to 4 s to a deploy. The periodic thread's 6 to 11 ms
  are gone from this profile. Over a whole sale that thread still takes 10 ms a clone, as before.
- **Our agent loaded classes in each clone,** for the reflection that renews a generator. It now looks those up in the parent. That was not measured by itself.
- Jetty's timer thread still takes 7 ms in a clone, to set up `ForkJoinPool` for its first wait with no timeout. Doing that in the agent would read the pool's settings before a program can set them.

**A small warden is worth less than we thought.** A program that ends at the warden's first line, in ms, in two runs of 100 on busy cores:

| As it is | With its initialiser moved to the front | As a Go program of its own, 5 MB | `/bin/true` | `criu --version` |
|---|---|---|---|---|
| 11.4, 16.7 | 8.2, 7.6 | 5.7, 7.4 | 2.3, 2.0 | 8.6, 6.9 |

So moving it would save about 5 ms, and needs a warden without `archive/tar`. A second program would save 7, and would have to be shipped. Neither was built, since Node.js needs 26 and Java 38.
Only a restorer of our own has that much: CRIU takes 21 and 44, of which 7 are its own start.
Page tables take about 19 ms with their end. Huge entries would only move that into the first requests, since the checkout writes all over its heap.

## A third look

`perf` showed no new large item in Java: mapping ahead takes 15 ms and its undoing 9, copying the pages that are not shared 7, looking at threads 8, and the warden's initialisers 6.
But on a large machine **a third of a JVM's threads are its collector's,** since HotSpot counts cores, and the deploy's two full collections start them all. A parent now gets one worker for each 256 MB of
its limit, if that is fewer. The checkout, told that it has 32 cores, in three pairs side by side on 16 busy ones; `perf stat` over 30 starts with their ends, without the kernel's threads:

| Workers | The collector's threads | CPU for a start, ms | The deploy, s | The slowest of 32,000 answers, ms |
|---|---|---|---|---|
| 23, as before | 35 to 37 | 203, 201, 197 | 17.0, 22.0, 21.1 | 19, 38, 41 |
| **4** | 9 | 180, 159, 158 | 17.1, 21.1, 19.5 | 21, 26, 24 |

That is 0.8 to 0.9 times on such a machine, and nothing on four cores. It was not timed beside c03f4e22; by multiplication Java is at about 0.65 there. A heap of many GB keeps all its workers, and the manifest's own
`-XX:ParallelGCThreads` wins. Each process of a clone now takes about 1.4 ms more, to [mark its wiped pages](server-refresh.md#what-had-to-be-minded) again. **0.6 is still missed,** in Node.js by far.
