# A2: a secret's republish undid a confirmed quota

**How it showed.** A secret was rotated, and its server was slow to start. Meanwhile a deploy lowered the quota and a rollback brought the
old code back. When the republish landed, the quota, `min` and `hosts` were the old ones again, and that quota was filled.

**Cause.** A refresh published the manifest that it had read when it began. An automatic one is checked only against its base snapshot,
which the rollback had made current again.

**Fix.** `PublishSince` gives every refresh the function-wide settings of the record that it replaces, in the same transaction. Only a deploy
sets those. Host names are checked after that. It costs nothing.

**Test.** `TestRefreshKeepsTheFunctionsLatestSettings` fails without the fix. Both cases that first showed the bug were rerun, and pass.

**Second reading.** Read: the settings are taken inside the transaction, from the record that is replaced, and no path round that was found. The case that first showed the bug was rerun.
