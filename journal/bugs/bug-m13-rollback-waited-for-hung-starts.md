# M13: `rollback` waited for hung starts

**Found by** a model testing releases from outside.

**How it showed.** At a quota of 1, a new revision's replica hung as it started. `rollback` failed after 30 s, and the function was
down for two minutes.

**Cause.** A start was given up only if its room went to another function. Releases, withdrawals, deletes, drains and stops all
passed over starts.

**Fix.** A start that has lost its reason gets 3 s to end by itself, since its hook may have taken work from a host. It is then
given up, which counts as no failure.

**Tests.** `TestHungStartEndsWithTheNeedThatCausedIt`.

**Cost.** A slow start of the old revision no longer serves during a release.
