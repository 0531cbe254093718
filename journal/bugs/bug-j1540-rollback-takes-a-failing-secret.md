# J1540: after any earlier rotation, a rollback still takes a secret that is known to fail, and the function goes down

Found at 675cce2a by a model testing the operator's tools from outside.

**How it showed.** On three nodes, a server with `secret_env` and `min: 2` exits unless its key is valid. Deploy it twice, and
rotate the key once with success. Set a mistyped key, and wait for `republish-failed`. Revision 3 serves on. Run `rollback`. It
fails after 30 s and names no secret, and from 40 s every request gets 429. 2 runs of 2, and one at a219218a. Without the earlier
rotation no request fails.

**Promise.** While the start with a new value keeps failing, a change of traffic keeps the former one (`docs/servers.md`).

**Cause.** The fix of J1321 only keeps `Catalog.redirect` from adding a mark. The good rotation had already put the key into
revision 1's `Holds.Replaced`, so `withoutReplaced` gives its replicas today's value. The value that works is only in revision 3's
snapshot, and nothing refuses the rollback.

**Fix.** If a revision has no value to return to, and no revision has started with the present one, the command first starts a trial
replica of it. If that fails, nothing is changed, and the error names the secret. Going by the serving revision's failure would
have refused the very rollback that ends it.

**Cost.** Such a command takes one start longer. A node that cannot run the revision makes no trial.

**Test.** `TestRollbackIsRefusedIfItsOnlySecretFails`.
