# J160: an automatic scale-out has no result if its site and its witness both die (open)

**How it shows.** With toy nodes, a site's only node and [its witness](bug-i13-scale-out-without-an-outcome.md) were killed while a scale-out was open. The third node reported nothing.

**Cause.** Open scale-outs and events are kept in memory, in one site and on one other node.

**Why it is open.** No fix was tried. It would take a write to disk or to etcd at the start of every spike, and no buyer's answer depends on the report.

**Test.** `TestAutomaticScaleOutHasAResultThoughItsWitnessDiesToo`, an expected failure.
