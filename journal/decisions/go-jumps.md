# A request's CPU: Go's jumps

**Problem.** A request to a Go function should take at most 1.2 times the CPU of nginx with the same handler run natively, at 1,100 a
second. It took 1.8 times.

**Test bed:** the 600 MB checkout with no wait, in one instance, on a Xeon virtual machine. The rival is one `net/http` server on one
processor, behind nginx with one thread. Figures are microseconds of CPU for a request, in three runs in turn. The node is also the
planner. `go test ./test/cost -bench 'Native|Request/checkout' -benchtime 1x` makes a like comparison, with a small heap and eight instances.

We expected the hand-over to be the largest part. A profile with the guest's own symbols gave the guest's code 190 µs, the worker 44, and
the node 111, of which 13 were the hand-over. (`perf` on all cores keeps them awake, which takes a quarter off every figure.)

## The cause

Go must be able to resume a function after any call, and WebAssembly has no `goto`. So it compiles each function to one loop around one
table, and **every jump, of every `if` and `for`, sets a variable and goes through that table.** Each is then an indirect branch with a load
of its own, which a cold core mispredicts. And since any block may follow any other, every variable is live everywhere.

Package `rewrite` already edited Go's code before it is compiled. It now also makes each forward jump a plain branch, and gives each span of
backward jumps a loop of its own. The table stays for the few places where a goroutine can resume. No call or return address changes, so
Go's stack maps and tracebacks hold. A function of any other shape is left as it is.

| Each change by itself, in order | Instance, 1,100 a second | Cores |
|---|---|---|
| Native handler | 188, 185, 201 | quiet |
| Before | 313, 312, 331 | quiet |
| Direct jumps (dccdb166) | 227, 257, 250; at saturation 106 for 155 | quiet |
| The same again | 226, 264, 245 | busy |
| Imports called through wasmtime's unchecked interface, and the meter read every 5 ms at most (26ce11e3) | 219, 215, 223 | busy |
| Hints that growing a stack, a nil pointer, unwinding and resuming are rare (a7fe7bbd) | 191, 221, 212 | busy |
| `MADV_HUGEPAGE` past the snapshot's end | 195, 202, 202 | busy |
| The code copied into huge pages | 184, 206, 196 | busy |

The last two were a few lines each, and were not committed. The first got no huge page, since the young heap fits in the snapshot's free space, so
it shows the noise. The second is within that noise, and would cost each instance 14 MB. The hints are near it too.

The machine code shrank from 19.9 to 17.0 MB. Only revisions that are deployed from now on gain.

## Where it stands

On twelve quiet cores, with [the new wire](go-lanes.md#the-wire) too:

| Proxy or node + handler | 1,100 a second | Times | 16 connections | Times |
|---|---|---|---|---|
| nginx and native Go | 111 + 195, 102 + 186, 103 + 185 | 1 | 30 + 56, 31 + 56, 30 + 55 | 1 |
| Before | 190 + 328, 199 + 319, 191 + 331 | 1.8 | 83 + 148, 79 + 140, 78 + 142 | 2.6 |
| Now | 177 + 224, 178 + 220, 168 + 199 | **1.3** | 82 + 86, 51 + 83, 51 + 82 | 1.7 |

**That misses 1.2,** by about 35 µs. The instance is within 15% of the native server, and the rest is the node. Its profile is flat: of
174 µs, 50 are system calls, 23 Go's scheduler, 14 planning, 14 the pool's books and 12 reading the header, and no other part is over 10.

One part was not flat. The node's memory guard opened each instance's `statm` a hundred times a second, which took a tenth of a node that
had six instances. It now keeps them open.

## How we know that it is right

- `TestStraightenedFunctionsTakeTheSamePaths` runs 400 random functions, with overlapping loops and jumps into their middles, before and
  after, from every place where they can resume.
- Once, Go's own short tests of `runtime`, `reflect`, `sync`, `context`, `iter`, `fmt`, `sort`, `slices`, `strings`, `encoding/json`, `text/template`,
  `math/big` and `regexp/syntax` were run through the rewrite. Only those failed that need files, of which the runner gave none.
- Entering a function anywhere else traps. So a new Go that resumes elsewhere fails loudly.

## The simulator

A third of `calibrate/requests.yaml` on 12 vCPUs, twice in turn: instances took 4.44 and 4.81 CPU seconds before, and 3.48 and 3.25 after. Nodes
took 2.84 and 3.00, then 2.98 and 2.73. By the calibration's formula that is 0.77 of the instance's cost, so 422 µs became 325.

## Masks

`hard/step-16` lost 3.4 and 13% in Go, on cores that were over 85% busy, where Node.js and Java lost nothing. The same loop took Go a quarter longer than C.
Go keeps a `uint32` in 64 bits and masks it before a shift, which became an `and` with a constant in memory. 046cb123 writes that as a wrap and an extension, which becomes a move.
70 million steps took 152 to 155 ms before and 123 to 125 after, against 116 to 123 in C. In the scenario an instance takes 2,120 to 2,200 µs a request, where it took 2,480 to 2,590.

That is still 400 more than in Node.js. We guess at the three jumps that each turn takes, beside a busy hyperthread: Go enters a loop at its end, so the way back goes through the loop's dispatch.
Turning such loops round was not built.
