# J2341: after a new join token, a rollback is refused to a revision that would start well

Found by a model testing a fix from outside. It is a regression of 2b35ff12, the fix of
[J2241](bug-j2241-rollback-to-a-sealed-secret.md).

A server has two revisions with `secret_env: {KEY: key}`. The join token is changed, and `key` has not been set again yet. Revision 2
starts and sells, because the value is in its snapshot. `rollback` is refused: "revision 1 needs a secret that cannot be read". At
4327ddd3 and at a219218a the same rollback succeeds, and revision 1 sells with the right value.

It is minor: nothing changes, and the error says what to do. But that takes an admin who has the value, where a rollback takes a deployer.

**Promise.** docs/operations.md refuses more traffic to "a revision that needs" a secret that is not set again. This one starts without it.

**Cause.** `tryUnprovenSecrets` opens all of `SecretsUsed`. That includes `SecretsInSnapshot`, which an instance does not get from the
catalog unless the value has been replaced. `TestRollbackIsRefusedIfASecretWasSetUnderAnotherJoinToken` has only a Go function, and
that one never reads its secret.

**Fix.** A secret that the snapshot holds must open only if it has been set since.

**Test.** `TestRollbackAfterANewJoinTokenDoesWithTheSecretInItsSnapshot`.
