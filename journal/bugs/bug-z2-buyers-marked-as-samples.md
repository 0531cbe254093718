# Z2: buyers' calls were marked as samples

**Found by.** A model running a shop's real work from outside.

**How it showed.** Node.js copied an absent `Forktree-Sample` as `undefined`. During a rehearsal of samples, 48 of 50 real charges arrived
with `Forktree-Sample: 1`.

**Cause.** Any value counted as the mark, if a sample was open.

**Fix.** Only `1` does, as for the rehearsal's mark.

**Test.** `TestMarksTravelWithOrdersThatAreChargedLater`.

**Cost.** None.
