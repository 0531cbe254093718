# F14: `sleep` ignored the snapshot's age

**How it showed.** `while sleep 40; do fetch; done` left clones with the deploy's prices a minute after they had changed. PHP's and Perl's `sleep(2500)` ended at once.

**Cause.** CRIU fails a relative sleep with `EINTR`. Some callers then sleep what was left at the checkpoint, and others not at all.

**Fix.** The checkpoint lists such sleeps. Before a clone runs, the node takes the age off each remainder, also off that of a `select` or `ppoll`. A sleep that is overdue returns 0. For any other the node has the thread, by ptrace, begin a sleep for the rest and interrupts it, so that the kernel keeps the deadline and restarts the call.

**Test.** `TestSleepsCountTheSnapshotsAge`.

**Cost and limits.** It needs x86-64 and a new deploy. The kernel tells nobody what is left of a sleep that did not ask, such as a static program's `usleep` (J120). That returns 0 once the snapshot is older than all of it, and before then ends early with `EINTR`, as it did. So does one whose thread has a signal to handle.

**Second reading.** Ran it: a `usleep` of half an hour ended at once in a new clone. The preloaded library now has `usleep` and `nanosleep` ask for the remainder (`TestLibrarysSleepThatAsksForNoRemainderLastsInAClone`). What it cannot reach is [J120](bug-j120-bare-sleep-ends-early.md).

**Third reading.** Ran a C program with the library: `usleep` lasted through many stops, and a thread was cancelled in it. Nothing was found; musl was not run.
