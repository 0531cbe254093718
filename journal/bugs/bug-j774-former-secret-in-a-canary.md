# J774: `secret set` did not name a canary that had the former value

**How it showed.** A canary with a tenth of the traffic went on using the old value, while `secret set` and `secret list` named no function. An operator would have revoked it. Found by a tester of the operator's tools.

**Cause.** They looked only at the main revision.

**Fix.** They look at each that has traffic, as `status` does.

**Test.** `TestFormerSecretInTheSmallerSideOfASplitIsNamed`. The case that first showed it was run again on real nodes, and passed.

**Cost.** None.

**Second reading.** A tester changed a secret during a real split, and the function was named for as long as a revision with traffic had the former value. A former value in the canary alone was tried only by the new test, which passed five times. Nothing was found.
