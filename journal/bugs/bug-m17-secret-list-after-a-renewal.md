# M17: `secret list` showed no former value while clones still had it

**Found by.** A model testing releases and renewals from outside.

**Seen.** During a split, 56 of 418 answers had the old password after the list had stopped naming the function.

**Cause.** A renewal overwrote the snapshot in the function's record, so its clones were not looked for.

**Fix.** The list also looks for instances of [the outgoing snapshots](../decisions/outgoing-snapshots.md).

**Test.** `TestFormerValueIsNamedWhileClonesFromBeforeARenewalRun`.
