# K70: two single failures, whose fixes were only inferred

A model ran both tests on three shared cores, beside builds and other tests. Neither failed, and nothing was changed. So few runs cannot
confirm the link between either failure and its fix.

| Test | Runs | Its earlier fix |
|---|---|---|
| `TestCopyInHandIsNamedAndEndsWithARollback` | 3 | [A copy's rate leaves out its first 2 s](bug-j161-slow-releases-refuse-buyers.md) |
| `TestCrashAtEveryStepOfPublishing` | 3, each with all its crashes | [Sealing the captured memory](../decisions/publishing.md) |

By reading, the first still depends on time. Its copy is set to take 25 s, and a node rightly gives up one that will miss the bound on a replaced revision.
