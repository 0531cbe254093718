# J1120: beside real buyers, a trace or context does not mark a call after the answer (open)

**Found by.** The model that fixed J1341.

**How it showed.** A shop with real buyers answers a rehearsed order, and then calls with only its trace or Go context. The call has
`Forktree-Maybe-Rehearsal`, so it is charged.

**Cause.** Nothing tells that call from one of a loop which the request began, and which settles real orders.

**Fix.** None. Trusting the trace was tried, and [skipped real charges](bug-j1341-loop-keeps-rehearsed-trace.md). A copied mark or request
id works.

**Test.** `TestMarksTravelWithOrdersThatAreChargedLater`, an expected failure for those two ways.

**Cost.** None.
