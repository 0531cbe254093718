# M5: clients could read the old revision's metrics during a release

**Found by.** A model testing releases and renewals from outside.

**Seen.** They read them 149 times in 5 s.

**Cause.** Gateways hid only the paths of revisions in use.

**Fix.** They also hide those of [the outgoing snapshots](../decisions/outgoing-snapshots.md).

**Test.** `TestMetricsOfAReplacedRevisionStayHiddenWhileItServes`.

**Cost, and what is left.** A path that a release makes public stays hidden for 45 s. A gateway that has not heard of a release does
not hide its new path.
