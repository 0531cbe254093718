# The runtime: WebAssembly on wasmtime, one process for each instance

A clone must start in milliseconds, share one 600 MB image with its neighbours, fault in pages from another machine, and
need no root. Figures are from one 32-core VM, shared with other work, unless they are marked as the prototype's.
`go test ./internal/runtime/wasm -run xxx -bench .` remakes the first table.

## Where it stands

The 600 MB checkout, in one run, with a load average above 30:

| | |
|---|---|
| Deploy: compile, warm up, try a clone | 4.6 s, of which 2.4 s compiling; 21 MiB of machine code |
| Cold start to first answer, from compiled code | 1.7 s |
| Local clone to first answer, with a waiting process | 4.3 ms, 390 times sooner |
| The same with none waiting | 10.8 ms, 160 times sooner: short of the goal of 200 |
| Private memory after the first answer | 2.3 MiB |
| Processor time for a checkout, back to back | 202 µs in the worker, 92 µs in the caller |
| The same when each is held for 3 ms | 429 µs and 136 µs; the median request takes 3.2 ms |
| The same for a handler that only echoes | 69 µs and 67 µs |

The caller's figure is a whole Go process that wakes for one request at a time, with the benchmark's own work in it.

## Which engine

Measured in a prototype on a 12-core VM, with a 606 MB Go heap, wasmtime 39 and wazero 1.12:

| | wasmtime | wazero |
|---|---|---|
| request, median | 1.02 ms | 2.37 ms |
| exec to first answer | 7.2 ms | 93 ms |
| private memory of a fresh clone | 2 MiB | 45 MiB |

wasmtime maps compiled code from a file, so clones share it. It costs us cgo. We use release 48.

A clone inside the node's own process was quicker to make (0.12 ms), but only a process can be killed while it waits for
a page, confined by the kernel, and counted from outside. Killing also enforces timeouts for free, where wasmtime's
epochs added 11% to the prototype's mean request.

## What made it quicker

| Problem | Change | Before | After |
|---|---|---|---|
| A worker is the whole binary, and ran etcd's and gRPC's initialisers | enter it from an early `init` | 16.7 ms to start, 4.0 MB | 7.8 ms, 2.0 MB |
| Starting a process is most of a clone's time | keep blank, confined processes waiting | 12.8 ms to first answer | 3.7 ms |
| Go's monitor thread woke nearly once a request, seen in the threads' `schedstat` | workers inherit 4 ms of timer slack; the guest's thread has none | 666 µs of worker CPU for a 3 ms checkout | 423 µs |

A waiting process costs 2 MB, and used no processor time in half a second of watching.

A wrong guess: `GOGC=25` was to keep the worker's own heap small. It put a collection of 0.8 ms into every start.

## Smaller choices

- **One compilation.** The module's data is taken out and copied in by hand at the cold start, so the same machine code
  serves the warm-up and the clones, and instantiating a clone touches no memory.
- **No copy at the capture.** The warm-up's linear memory is a shared mapping of the file that becomes the snapshot.
  Sealing that file with `F_SEAL_WRITE` failed with `EBUSY` in four tests of one run, though the process had been
  reaped. `F_SEAL_FUTURE_WRITE` does not wait for the kernel to let go of the pages.
- **Our own WASI**, a dozen calls. A system call that is handed an absent page fails rather than waits, and the
  monotonic clock has to carry on from the snapshot's.
- **The sample runs before the capture**, so what the JSON and template packages build on first use is in the snapshot.
- **Randomness.** Go has no public way to seed its runtime's generator again, so the SDK reaches in by `go:linkname`.
  With that call removed, the test sees `math/rand`, `math/rand/v2` and `maphash` repeat.

## The sandbox, and what it leaves open

A blank process is under Landlock and a seccomp allow-list. A second filter, added before any guest code runs, takes
away opening files, which wasmtime needs once to map the code. The tests attack it with native code.

- Code that broke out of wasmtime could map its own function's image again, without a userfaultfd, while that image is
  still arriving. Touching a gap would then put a page of zeros in the node's copy, for that function's other clones to
  read. It cannot write other bytes, or reach another function's image.
- Nothing limits the processor time or memory of such code between requests; there are no cgroups.
- An allowed host name may resolve to a private address.
- Nothing here has been run on arm64.

## The checkout's heap

Offers are 2 KiB each, so that nine tenths of a heap can be random bytes. `HEAP_MB=600` gives 612 MiB of linear memory.
With zstd on 64 KiB chunks, 206 MiB shrink to 73 MiB at `INCOMPRESSIBLE=0` and to 126 MiB at 0.3; 612 MiB shrink to
555 MiB at 0.9. It has about 280,000 offers, far fewer objects than the prototype's 11 million, and so starts cold in
well under the four seconds that scenarios assume. That makes the ratio in the first table harder to reach, not easier.
