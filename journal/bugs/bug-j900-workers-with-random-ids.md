# J900: busy workers with random ids are refused by chance

**Seen.** A tester found that the test of [J570](bug-j570-busy-workers-were-refused.md) failed in 5 of 12 runs on a busy machine, with a refusal that names `repeating_jobs`.

**Causes.** The first two were seen in the trial clones' calls.

- A worker has drawn an id and not yet sent it at the checkpoint. Every clone sends that id, as it would a job that the parent had taken.
- A clone of the second start makes no call, probably since its workers wait on connections that lead to the stand-in. The rest of the path is then taken for the parent's too.
- Once the workers had a timeout, 59 of 60 deploys were refused for a job for a time of day. By reading, that check compares whole paths, and a new id never matches.

**Tried.** Only the test's program was changed. Sending each id atomically left 9 failures in 80 runs, and a timeout then showed the third cause.
No fix of the checks was built: one that ignores ids would also hide a real job that reads such a path first.

**Tests.** `TestBusyWorkersWithIDsInTheirPathsNeedNoExcuse` is J570's former test, now an expected failure. `TestBusyWorkersWithIDsInTheirPathsDeploy` has the same program with `repeating_jobs`. It passed 30 runs, and failed one of two with J570's patterns for paths taken out.

**Second reading.** A tester judged that change less strict than the old test, and a reviewer found that it still is. The old test was right, and the bug is not new: it failed 4 of 8 runs under load at 3c3b19f.
`repeating_jobs` skips all three checks, and the expected failure passed either way, so even a refusal of every deploy would have passed CI.

The expected failure now deploys the unchanged program with no excuse up to 24 times, and fails unless one deploy passes. Under load it passed 30 of 30 runs, in which 18 of 48 deploys were refused.
Even if chance refused 7 in 10, the test would fail in under 1 of 5,000 runs. It does not notice a rise in refusals short of that. Each refusal adds about 30 s.

The tester proposed to ignore a read if the second start sent one of the same pattern, and its id is in no answer. That was not built. By reading, if start-up asks for `/orders/1234567`,
it hides a request's queued job for `/orders/<new id>` and a nightly one for `/orders/20270106`, and an id in a compressed answer cannot be found. A job that every clone runs again is worse than a refusal that names its remedy.

**Closed by [the contract](../decisions/clone-contract-servers.md).** With its manifest unchanged the program runs as replicas, and is right. The check is gone. Under `clone:` the host needs `warmup_hosts` and `background_hosts`.
`TestProgramsThatMisledTheOldChecks` takes the place of the tests above.
