# K20: a cloned server is killed when it forks while other threads call `mremap`

Open, but much rarer. Found by the project's fuzzer of the memory map ([J340](bug-j340-unsure-of-shared-memory.md)), and shown
on real nodes by a model that reproduced the known faults. No byte is wrong.

**Cause.** The kernel reports a fork, an unmap and a move in any order. Where one mapping may have taken another's place around a
fork, the pager cannot tell whether the child has the snapshot's page there or zeros. Three things made that doubt wider than it had to be:

- Shared pages that had once lain in the way of a growing mapping stayed contested for good.
- The pages that a move to a fixed address replaces stayed on the ledger.
- A move's new length was the most that any process had ever asked for at that address.

**Fix.** `mremap` is held before it runs. The process now gets its own copy of what the call may replace, under 512 KiB, and those
pages leave the ledger (`handOver`). The kernel carries a process's own pages through a fork exactly. A page leaves only once the
page table shows it as the process's own. Lengths are remembered for each thread.

| The fuzzer, on three crowded cores | Killed |
|---|---|
| Before, in five of its cases | 40 of 500 |
| Only filling what a fixed move replaces | 40 of 500 |
| Now, in the same five | 3 of 1,000 |
| Now, in all 30 cases of `remap_test.go` | 6 of 2,400 |

Those runs had a bound of 1 MiB. It was then halved, so that the tests of larger growths still reach their code. On real nodes, 2 of 60
requests failed, against 9 and 12 before.

**Test.** The two `TestFuzzed…MatchesItsModel` allow 5% in place of 25%, and report each kill as this bug.

**Cost.** An `mremap` that grows copies under 512 KiB of its neighbour, once.

**What is left.** By reading: an unmap, a move into the hole and a fork, all between one held call and its event. And a removal that
could not be marked first, as in J340. To order those exactly, `fork` or `munmap` would have to be held too. That was tried for `munmap`:
it was held, and its pages handed over first. The fuzzer then lost 2 of 900 clones, against 4 of 800 beside it, so kills did not end. And with a signal each millisecond,
1,631 of 20,000 calls of `munmap` failed, against none, and took 3.3 s in place of 0.2 s. Allocators expect no such failure, so it was not kept, and `fork` was not held. Giving clones their whole memory after a first kill was not built: it
does not save that clone, and costs all sharing.
