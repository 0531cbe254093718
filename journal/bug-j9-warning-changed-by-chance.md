# J9: the warning of ids made of the time changed by chance

**How it showed.** `TestIDsOfLibrariesDiffer` failed once: version 1 UUIDs were warned of as a counter, and not as sharing a machine's number.

**Cause.** By reading, such ids can agree in part or whole in two trial clones, which depends on timing. The counter's warning then came first, or the other was dropped.

**Fix.** The warning of a machine's number comes first, and an id need only be new within its clone. Refusals are as before.

**Test.** That test, unchanged. The chance was not brought about again, so no test fails reliably without the fix.
