# J1400: a deploy was refused for a `Conn` that had just been given back

**Found by** a full run of CI.

**How it showed.** `TestCallsToHostsAndDatabases` failed once: "at the snapshot the function still has a Conn".

**Cause.** A pool gives its session back in a goroutine. If that ends the loan while the node asks the session what it holds, the
question fails, which was taken for a `Conn`. That this was the failed run's cause is inferred from its words.

**Fix.** The question and a giving back take turns. The SDK also gives a session back by a call until the snapshot again; the fix of T1
had narrowed that to the `init` functions by mistake.

**Test.** `TestLoanThatEndsDuringTheLookHoldsNothing` and `TestLockOfALoanThatEndsDuringTheLookIsNamed`.

**Cost, and what failed.** Nothing. The first fix excused a loan that had ended meanwhile, and a second reader saw that this let a real
lock pass.
