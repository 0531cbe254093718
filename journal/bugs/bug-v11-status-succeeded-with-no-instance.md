# V11: `status` succeeded while a function refused every buyer

**Found by** a model testing the operator's tools from outside.

**How it showed.** With its database down, a server never became ready, and `status` exited with 0 for a minute.

**Cause.** `status` knew only of starts that had failed, and of minimums that cannot fit.

**Fix.** An overdue start counts as a failure. Whatever the cause, the lead also names any claim that has been short for 25 s and
two start times.

**Tests.** `TestOverdueStartsGetOneTrialAndEndWhenItOvertakesThem`, `TestClaimsAreMetIfThereIsRoomAndNamedIfNot` and
`TestStatusNamesAClaimThatTheLeadFindsUnmet`.
