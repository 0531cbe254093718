# K55: the test of a deploy's findings lost the cases that a deploy no longer finds

**Found by** a model reading the history of the tests.

**How it showed.** 1f4e8b27 took rows out of `TestDeploySaysWhatEveryCloneWouldDo`: calls that come 3 s and 8 s after a timer, and an id
that start-up leaves in a buffer. Every clone still makes those calls.

**Cause.** The checks that guessed were removed when replicas became the default. Their tests went with them, and did not become
expected failures.

**Fix.** The three rows are back, with their programs unchanged, as expected failures of K10. A deploy accepts all three. The row with a
fresh id, which must be accepted, is back too. The product has not changed.

**What was not put back.** Several hundred tests of the removed checks themselves, which were not gone through one by one. Each kind
of mistake that those looked for has an expected failure:

| Mistake | Test |
|---|---|
| K7, K8 and K9: an id, random bytes or a lock's owner from start-up | `TestWhatStartUpMadeDiffersInEachClone` |
| K10: a job that goes by the date | `TestCloneRunsNoJobThatTheDeployDidNotSee` |
| K11: a failed reload | `TestCloneWithNoMaxAgeDoesNotServeAfterAFailedReload` |
