# K60: the suite runs fewer packages at once

**Found by** a model that read the tests which had been eased after failures.

**How it showed.** Since 9b0974fb three packages run at once, not four, and those that take every core end before the fault tests begin.

**Verdict.** It was read, and is not put back. The first order was not run again. The fault tests count lost requests, and the promises
that they check assume spare cores. Beside a package that takes every core they asked for more than that, at moments that nobody chose.

**What stands in for it.** The faults that need busy cores have tests that cause the shortage themselves:
[K18](bug-k18-rollback-stops-all-clones-at-once.md), [K19](bug-k19-node-lost-comes-late.md),
[K35](bug-k35-starved-cores-miss-deadlines.md), [K53](bug-k53-a-slow-lazy-parent-was-called-frozen.md),
[K58](bug-k58-half-a-second-to-report-cut-off-work.md) and [K59](bug-k59-new-token-refused-and-revoke-cut-off.md).

**Still weaker.** The suite is less likely to meet an unknown fault of that kind by chance.
