# J1841: a rollback to a revision whose entry under `secrets` was deleted takes the function down

Found by a model testing the operator's tools from outside. Revision 1 has `secrets: [key]`, and its replicas read the file as they
start. Revision 2 needs no secret, so the operator runs `secret delete key --force`. `rollback` is recorded, and after 30 s says only that
other revisions may still run. From 40 s on every buyer gets 429. With `start_secrets` the rollback is refused, and with no deletion it works.

**Promise.** A change of traffic to a revision that starts with a deleted secret changes nothing. This is what the fix of
[J1380](bug-j1380-rollback-to-a-deleted-secret.md) left.

**Cause.** `Catalog.redirect` asks `DeletedSince`, which lists only the secrets that a snapshot holds. A deploy asks `CheckSecrets`, which lists
all. By reading, a Go function's `secrets` and `databases` pass in the same way.

**Fix.** A change of traffic checks every secret that the manifest names, as a deploy does.

**Test.** `TestRollbackIsRefusedIfASecretThatIsReadLaterWasDeleted`.

**Cost.** The secret must be set again first, even if the revision could do without it.
