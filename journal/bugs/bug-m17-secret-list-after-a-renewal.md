# M17: `secret list` showed no former value while clones still had it

**Found by.** A model testing releases and renewals from outside.

**Seen.** During a split, 56 of 418 answers had the old password after the list had stopped naming the function.

**Cause.** A renewal overwrote the snapshot in the function's record, so its clones were not looked for.

**Fix.** The list also looks for instances of [the outgoing snapshots](../decisions/outgoing-snapshots.md).
It also took a silent node for one with no instances. Such a node now counts as holding a former value, if it has rights to a
function whose secret has ever changed, and the command names it.

**Tests.** `TestFormerValueIsNamedWhileClonesFromBeforeARenewalRun`, `TestFormerValueIsNamedWhileANodeThatMayHaveItIsSilent`.

**Cost.** A dead node looks like one that is cut off, so the function is named until the node returns, is fenced or is removed.
