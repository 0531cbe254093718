# V4: a limited token spread a priority that an admin had set

**Found by** a model testing the operator's tools from outside.

**How it showed.** After an admin set `shop` to 10, the token set `reports` to 10, and `shop` again after the reset.

**Cause.** What the token may name came from the settings in force, and from kept revisions, which hold those too.

**Fix.** It comes from the priority that each present manifest declares. `set` may also lower a function's own.

**Test.** `TestLimitedTokenGainsNothingFromASettingOrARefusal`.

**Cost, and what failed.** A token that has lowered its manifests' priority cannot deploy the higher one again, since a kept revision
does not say where its priority came from.
