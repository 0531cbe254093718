# A clone's memory, whatever order the kernel reports in

Test bed: one 32-core VM shared with other work, Linux 7.3, CRIU 3.17. Times are rough.

## The problem

A C server whose four threads `realloc` their own tables read zeros in a clone, and answered 200. The pager kept a list of where the
snapshot's pages were, and moved or cut it as userfaultfd reported `mremap`, `munmap`, `madvise` and `fork`. But a thread sends its event
only after it has let go of the memory map. Another can move into the addresses that it left, and be heard first.

We wrote that server again, and a fuzzer beside it (`processtest/remapper`). Clones that gave a wrong answer, of 40 each:

| | lazy | full | lazy, shared | full, shared |
|---|---|---|---|---|
| `realloc`, 0.1 | 36 | 38 | 0 | 0 |
| the fuzzer, 0.1 | 13 | 10 | 11 | 15 |

The fuzzer's first findings were in forked children. A fork too is reported late.

## Options

Only the last was built. The others fell to an argument.

- **Ignore the `UNMAP` that follows a `REMAP`.** It mends the one case seen. A late `munmap`, or two moves that cross, do the same harm.
- **Work the true order out.** Arrivals at an address are reported in order, and only departures are late, so it looks possible. But a mapping
  that grows in place has no event at all. "Moved in, moved on, and a neighbour grew here" cannot be told from "a neighbour grew here and
  left, and then it moved in". Guessing is sometimes wrong, and killing would end ordinary users of `realloc`.
- **Let the kernel remember,** with a write-protect marker on each missing page. Markers travel and vanish exactly as pages would. But they need
  Linux 6.4, say only that a page is the snapshot's and not which, and outlive `MADV_DONTNEED` in a shared mapping.
- **Hear of `mremap` before it happens.** A seccomp filter holds the call. The pager fills the pages that it may move, and lets it go on.

With the last, the list never moves and never grows. Every event only takes something away, and that gives one result in any order.
The same hold covers `MADV_WIPEONFORK` and guard pages, which have no event and which 0.1 missed.

It costs 36 µs an `mremap` against 2, and the pages of what is moved. CRIU's restorer moves every mapping, so the filter passes code below
1 MB, where only the restorer runs. Starting a clone took as long as before, within the noise: in two runs, Python 88 and 102 ms against
88 and 85, and Java 185 and 195 against 149 and 197.

## What is left to order

A child's memory is its parent's at one instant, and the events do not say which. `fork` cannot be held in the same way, since a signal would
then fail it with `EINTR`, which shells do not expect. So the pager notes each moment at which the kernel has nothing left to report. Pages
that were freed between the last such moment and a fork are marked as unsure in the child, and the clone is killed if the child needs one.

The fuzzer forks while three other threads free memory without pause, and its children read everything. That killed 40 of 160 clones at first.
In a further run 20 of 35 kills came from another process's `mremap` of the same addresses, since a held call does not say which userfaultfd is its own.
Waiting for the move's own event brought it to 73 of 400. No clone of the `realloc` server was killed.

## Results

| | Clones | Wrong | Killed as unsure |
|---|---|---|---|
| `realloc`, 1,000 in each of the four modes | 4,000 | 0 | 0 |
| the fuzzer, 37 minutes in all four at once | not counted | 0 | not counted |
| the fuzzer, a whole hour in all four at once | 40,695 | 0 | 6,978 |

The first of those runs was meant to last an hour, but ran out of descriptors, which killed 16 clones and stopped it before it had printed its counts. We suspected
the pager. It was the test, which kept a spare image open for each lazy, shared clone. It now keeps nothing.

```
go test ./internal/runtime/process -run Realloc -remap.clones 1000 -timeout 2h -v
go test ./internal/runtime/process -run Fuzzed -remap.for 1h -timeout 2h -v
```
