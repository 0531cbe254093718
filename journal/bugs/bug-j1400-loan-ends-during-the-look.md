# J1400: a deploy was refused for a `Conn` that had just been given back

**Found by** a full run of CI.

**How it showed.** `TestCallsToHostsAndDatabases` failed once: "at the snapshot the function still has a Conn".

**Cause.** A pool gives its session back in a goroutine. If that ends the loan while the node asks the session what it holds, the
question fails, which was taken for a `Conn`. That this was the failed run's cause is inferred from its words.

**Fix.** A loan that has ended meanwhile holds nothing. The SDK also gives a session back by a call until the snapshot again; the fix
of T1 had narrowed that to the `init` functions by mistake.

**Test.** `TestLoanThatEndsDuringTheLookHoldsNothing`.

**Cost, and what failed.** Nothing.
