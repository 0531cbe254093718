# J900: busy workers with random ids are refused by chance (open)

**Seen.** A tester found that the test of [J570](bug-j570-busy-workers-were-refused.md) failed in 5 of 12 runs on a busy machine, with a refusal that names `repeating_jobs`.

**Causes.** The first two were seen in the trial clones' calls.

- A worker has drawn an id and not yet sent it at the checkpoint. Every clone sends that id, as it would a job that the parent had taken.
- A clone of the second start makes no call, probably since its workers wait on connections that lead to the stand-in. The rest of the path is then taken for the parent's too.
- Once the workers had a timeout, 59 of 60 deploys were refused for a job for a time of day. By reading, that check compares whole paths, and a new id never matches.

**Tried.** Only the test's program was changed. Sending each id atomically left 9 failures in 80 runs, and a timeout then showed the third cause.
No fix of the checks was built: one that ignores ids would also hide a real job that reads such a path first.

**Tests.** `TestBusyWorkersWithIDsInTheirPathsNeedNoExcuse` is J570's former test, now an expected failure. `TestBusyWorkersWithIDsInTheirPathsDeploy` has the same program with `repeating_jobs`. It passed 30 runs, and failed one of two with J570's patterns for paths taken out.
