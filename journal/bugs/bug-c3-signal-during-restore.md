# C3: a signal during a restore made a lazy clone read zeros

**How it showed.** A C server with a child and a signal stack gave wrong prices with status 200 in a quarter of its lazy clones. With four children or an overdue timer the deploy was refused instead.

**Cause.** CRIU stops each process and then lets go of its threads. Before a thread stops, the kernel writes the frames of waiting signals, such as the SIGCHLD for a child that has just stopped. Shared pages were guarded only once CRIU had ended, so that write found a page that had not come.

**Fix.** CRIU runs under the pager's seccomp filter, so its first `PTRACE_DETACH` now waits until every shared extent is registered. The page tables are read at that moment, in every clone and not only in a deploy's, and a clone that has touched one is killed. Pinning signal stacks was the other way. It would have copied Go's whole heap, which holds them, and done nothing for stored snapshots.

**Test.** `TestSignalsThatComeAsACloneIsRestoredSpoilNoPage`; without the fix its deploy is refused. The memory fuzzer now has a signal stack, an idle child and a timer. Once, by hand, 2,000 lazy clones each of that C server and of gunicorn with `PYTHONFAULTHANDLER=1`, half from sparse images, gave no wrong answer, failed start or spoilt image.

**Cost and limits.** A round trip to the node for each thread, and 8 bytes read for each shared page; neither was timed. The order of calls in CRIU was read in 3.17.1, and only that was run. With another order the check fails the clone.

**Second reading.** Ran the reproduction (none wrong of 508 lazy clones) and 2,400 clones of the fuzzer on a crowded machine, and found nothing. Other versions of CRIU were not tried.

**Once more,** after the fixes of J121 and [J263](bug-j263-descriptors-unchecked.md): 2,000 lazy clones each of the C server and of gunicorn with two workers and `PYTHONFAULTHANDLER=1`, half from sparse images, again gave no wrong answer, failed start or spoilt image.
