# A sample whose call fails

**Problem.** Twice in about twelve runs of `shop-32`, on machines whose hosts withheld up to 29% of the processor time, the Java checkout's deploy
failed in its warm-up: one sample of thousands got 502, "a call failed". Its callees were healthy. The error was cut before the call that had failed,
and no node's log was kept. One failed sample failed a whole deploy, and would have failed a renewal during a sale.

**Reproduced** on three nodes. A cloned Node.js caller warms up with 300 samples on eight lanes. Its callee has one lane, a quota of 1 and a deadline of 250 ms.
One run of each, on crowded cores:

| During the warm-up | Before | After |
|---|---|---|
| Nothing: the callee is only far too small | deployed | deployed |
| The callee's node is paused for 0.5 s | deployed | deployed |
| For 2 s | deployed | deployed |
| For 4 s | **failed**, `node_lost` | deployed |
| The callee is killed while it has a call (Go and Node.js) | **failed**, `instance_failed` | deployed |

**A wrong guess.** We thought that the callee was overloaded, or past its deadline. But a sample's call already waits 30 s for an instance, and the first row
shows that. What failed was a call that had been handed over, and may have run. A stalled machine fits the two failures, though nothing proves that it was their cause.

**The rule.** A sample that is answered with 5xx, while a call of its instance got 429, 502, 503 or 504, is sent again. The pauses double from 50 ms to 2 s, for
30 s and 20 tries at most. Every other failure counts at once, as before. Either way the error names the callee, the status and the code.
`calls.SendSample` has the rule, for warm-ups, trial clones, trial replicas and a new instance's sample in both runtimes. Renewals and refreshes run those same steps.

| Other way, not built | Fault |
|---|---|
| The gateway repeats the call | It may have run, and a sample's calls can be real. A sample is repeated anyway, so its author has allowed for that. |
| Tolerate a few failed samples in a thousand | It hides a program that fails now and then, and does nothing for the steps that send one sample. |
| Count only the gateway's own errors | In a chain, the failed call may be the callee's, on another node. The caller then sees only the callee's 502. |

**Costs.** A callee that always answers 502, or that the sample always crashes, fails the deploy after 30 s and not at once. A call does not
always say whose it is, so a failure excuses every sample that its instance has open. A buyer's request pays one comparison.

**Left.** A callee that turns its own refused call into 500 looks broken. A sample that waits for a callee beyond its own `timeout` still fails, as does
a start or a hook that gives up on a call. A new instance whose sample waits in a callee's queue beyond the deadline is still judged slow.

**Tests.** `TestDeployOutlastsACallThatTheClusterFails`, `TestSampleThatFailsByItsOwnCallFailsTheDeployAtOnceAndNamesTheCall`,
`TestSampleIsSentAgainOnlyWhileACalleeIsOutOfReach` and `TestNewInstanceOutlastsRefusalsOfItsSamplesCall`.
