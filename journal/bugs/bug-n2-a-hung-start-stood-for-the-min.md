# N2: one hung start stood for the whole `min`

**Found by** a model testing the planners from outside.

**How it showed.** A database left one connection unanswered. The only replica hung on it, and for two minutes every buyer got 429
beside idle nodes.

**Cause.** The pool, the site and the lead all counted a starting instance as capacity, however late it was.

**Fix.** [An overdue start](../decisions/overdue-starts.md) stops counting. Its node makes one trial beside it, and the planners
turn to other nodes.

**Tests.** `TestFunctionComesBackThoughItsStartsHang`, `TestOverdueStartsGetOneTrialAndEndWhenItOvertakesThem` and
`TestStartThatIsOnlySlowGetsItsTimeAtAFullQuota`.

**With no right to spare,** a hung start still kept its function down until `warmup_timeout`. Letting each node give its starts up
killed slow ones over and over ([J1361](bug-j1361-slow-starts-are-all-given-up.md)). Now the lead decides: if overdue starts have
every right while requests come, one is given up, and no other until an instance has been ready.
`TestOneStartIsTriedAgainIfHungOnesHaveEveryRight` shows that bound.

**Cost.** At a quota of 1, a start that was only slow loses its first 10 s, or five usual times, and 2 s more. If the second hangs
too, it has until `warmup_timeout`, since the manifest allows a start that long. A node of a219218a gives nothing up.
