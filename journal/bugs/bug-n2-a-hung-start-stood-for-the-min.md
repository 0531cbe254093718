# N2: one hung start stood for the whole `min`

**Found by** a model testing the planners from outside.

**How it showed.** A database left one connection unanswered. The only replica hung on it, and for two minutes every buyer got 429
beside idle nodes.

**Cause.** The pool, the site and the lead all counted a starting instance as capacity, however late it was.

**Fix.** [An overdue start](../decisions/overdue-starts.md) stops counting. Its node makes one trial beside it, and the planners
turn to other nodes.

**Tests.** `TestFunctionComesBackThoughItsStartsHang`, `TestOverdueStartsGetOneTrialAndEndWhenItOvertakesThem` and
`TestStartThatIsOnlySlowGetsItsTimeAtAFullQuota`.

**Left open.** With no right to spare, a hung start keeps its function down until `warmup_timeout`. Giving it up sooner also killed
slow starts, and was withdrawn.
