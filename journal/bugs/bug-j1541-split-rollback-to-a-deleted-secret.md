# J1541: during a split, a rollback gives all traffic to a revision whose secret was deleted

Found at 675cce2a by a model testing the operator's tools from outside.

**How it showed.** On three nodes, deploy a cloned server with `secret_env` and `idle: 2s`, and then a revision without the secret,
with `--traffic 90`. Once it has no instance, run `secret delete --force`. Revision 2 answers every request. Run `rollback`. It is
recorded, fails after 30 s, and names no secret. From 45 s every request gets 429. 2 runs of 2. If the split was ended first, or at
a219218a, all are answered.

**Promise.** `rollback` and `traffic` refuse a revision that a deleted secret keeps from starting, as J1380 has it.

**Cause.** `Catalog.redirect` refuses only a revision that had no share before. One that had any share may get all, though it has no
instance.

**Fix.** Such a revision is refused any larger share.

**Test.** `TestDeletedSecretGetsNoFurtherTrafficAndNeverComesBack`.
