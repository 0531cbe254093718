# What a clone does about garbage

This design has been replaced by [an old generation](old-generation.md), and rebirth is gone.

It never collects. When it has written to about 40 MiB, it is reborn from its snapshot between two requests.

## The problem

Clones are cheap because they share the image. In a prototype (a 12-core VM, a 606 MB heap of 11 million objects), one
collection read 99% of the image's chunks, copied 286 MiB of it and took 1.5 to 1.9 s. On a lazy clone it would also
fetch the whole image one fault at a time.

## Options, measured in that prototype

| | Worst request | Private memory |
|---|---|---|
| Go's default collector | 340 ms | 1,153 MiB after 25,000 requests |
| `GOGC=10` | 219 ms | 379 MiB after 8,000 |
| A heap without pointers, `GOGC=10` | 4.7 ms | 62 MiB after 8,000, but authors must give up maps and strings |
| No collector; drop the dirty pages and reset the globals | 15 ms for each 1,000 requests | linear memory cannot shrink, and ran out after 60 resets |
| No collector; a new instance in the same process | 29 ms for each 1,000 requests | bounded |

We took the last. Its price is that a function cannot rely on memory from one request to the next, which a function
that may be scaled to zero cannot do anyway.

Weighed again when rebirths were found to lose work: a worn life could collect and go on. It was not built, and not measured anew.
On the large heap the figures above rule it out. On a small one it would make rebirths rare, but scale-in, releases and new instances
end and begin lives all the same, so each of those faults needed its own fix, and would only have been harder to see.

## How it is done

- The worker reads its private memory from the kernel after each request. That counts garbage and copied pages alike, in
  any guest language.
- Each life's budget is drawn from 75% to 100% of `dirty_budget_mb`, so clones born together are not reborn together.
- The answer is sent first. The old instance is freed by another thread, 4 MiB at a time, while the new one serves.

On one 32-core VM, shared with other work, one clone of the 600 MB checkout took 100,000 requests with uniform keys. Its
private memory, read every 50 requests, peaked at 45.5 MiB, and the slowest request took 6.9 ms (`BenchmarkRequests`).
The figures below are from that machine too.

## Two traps, each with a test that fails without its fix

**Gaps in the old heap.** After the last collection, Go fills the gaps among live objects before it takes fresh memory,
and each small object then copies a whole page. With one gap in every 4 KiB, 0.5 MB of 64-byte objects cost 32.9 MB of
private memory. The SDK now uses up every gap before the snapshot, and the same objects cost 0.7 MB.

**A collector that never finishes.** A function may turn collection back on. Nothing runs Go's scheduler between calls,
so a cycle can stall until memory runs out. The SDK yields once after each request. With a million live objects, the
test's guest then finishes 37 cycles in 4,096 requests; without the yield it died in both of two runs. Our first version
of that test had a small heap, and passed without the yield too: its cycles never spanned a request.

## What is left

One request's garbage must fit in `memory_limit_mb`, since nothing is freed while it runs. A function that makes tens of
megabytes a request is reborn after each, and pays for its page faults every time.
