# J9: the warning of ids made of the time changed by chance

**How it showed.** `TestIDsOfLibrariesDiffer` failed once: version 1 UUIDs were warned of as a counter, and not as sharing a machine's number.

**Cause.** By reading, such ids can agree in part or whole in two trial clones, which depends on timing. The counter's warning then came first, or the other was dropped.

**Fix.** The warning of a machine's number comes first, and an id need only be new within its clone. Refusals are as before.

**Tests.** That test, unchanged, and `TestIDsOfTheTimeGetOneWarningThoughClonesAgreeByChance`, which gives two clones such ids and fails without either half of the fix.

**Second reading.** Only warnings depend on the order, and a constant id is still no machine's, since it repeats within a clone. Nothing was found. The chance itself was not brought about in a real deploy.

A later reader ran the package's tests again, and found nothing.
