# K64: no test showed four faults any more

**Found by** a model that read the tests which had been eased after failures.

**Cause.** 5a93f843 and 44a45920 made assumptions of them, and took their expected failures and their rows of the known issues away.

| Fault | Now |
|---|---|
| [J7](bug-j7-a-node-that-only-buyers-reach.md) | An expected failure and a known issue again. Its test keeps its other assertions. |
| [J160](bug-j160-scale-out-dies-with-its-witness.md) | The same. |
| J743 | [K75](bug-k75-a-restart-frees-places-that-the-host-counts.md) has its test. |
| J101 | The deleted case is fixed, and asserted by `TestLoneVoterOnAnOldDiskWaitsForTheOneMemberThatKnowsBetter`. What remains is [K73](bug-k73-lone-voter-waits-for-half.md). |

Neither J7 nor J160 is fixed by this. Their pages show why no fix is possible.
