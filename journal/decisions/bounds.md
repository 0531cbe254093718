# Bounds: what one function could take from its node

Trials of 0.1 from outside found each of these. New figures are single runs on a shared 32-core machine.

**A request took 1.9 GB under `--memory-limit-mb 512`.** The node reserved each instance's dirty budget, which is looked at between
requests. Capping linear memory at the budget would fail a large request on a node with memory to spare, and cgroups need
privileges that a node may not have; neither was built. A node with a limit now reads its instances' resident memory every 10 ms.
It gives up idle images first, and then the instance that is furthest over. Under the same limit a request of 150 MB is answered, and
one of 1.9 GB gets 502.

**A 585 KB module took 7 GB to compile.** A bound on a module's size does nothing for that, so the compiler's process is watched too.

| Module | The compiler's peak | Time | Its bound |
|---|---|---|---|
| Go with three id libraries, 8.4 MB | 340 MB | 1.1 s | 1,151 MB |
| Go with chi, gin and echo, 28 MB | 995 MB | 2.9 s | 2,044 MB |
| 20,000 variables across 20,000 blocks, 0.3 MB | killed | 5.3 s | 781 MB |

A fixed gigabyte would only just have held the second. Compiling also left the queue that admits one warm-up at a time, since it holds no heap.

**A flood of output took 1.6 cores.** Dropping lines did not spare the node from reading each, and searching it for secrets. After 50 reads
in a second the node now pauses 4 ms after each, so the pipe gathers them and then holds the writer back.

**Secrets were forgotten after 256 lines.** Any bound on the list unhides something, so past 8 MB nothing is shown at all.
An error that cut the sample's answer to 200 characters also cut secrets in two; text is now searched first and shortened after.

**A body became a second request.** Giving each release its own connections keeps functions apart, but not one function's buyers, if it passes
on their bodies. Closing after every body would cost each payment a handshake. So only a body that nobody expects, or that holds a
request line, ends its connection.

**Dialling said "Connection refused".** Go's `net` on WebAssembly is an imitation inside the program. A hook on TCP would miss datagrams, and
an overlay of the source would miss ready-made modules. The imitation flattens its errors to text, so the SDK replaces the text of the
two error numbers, and the resolver's dial. A Unix socket fails earlier, with "Not implemented on wasip1".
