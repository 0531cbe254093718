# J1380: a rollback to a revision whose secret was deleted takes a healthy function down


Found at 8b24b397 by a model trying to break the fixes. It came with the fix for J1047.

**How it showed.** On three nodes, set the secret `key`. Deploy a cloned server with `min: 2`, `quota: 2` and
`secret_env: {KEY: key}`, then a second revision without the secret. Run `forktree secret delete key --force`, and under load
`forktree rollback`. The rollback exits with 0 and does not name the secret. Both revisions then have no instance, and requests get
429. With the default quota of 16 the command fails after 30 s, saying only that the second revision still serves, and the function
then goes down too. `status` names the cause. Without the deletion, or at a219218a, every request gets 200.

**Promise.** A rollback moves traffic without losing requests, and a release that cannot start should leave the running instances.

**Cause.** A revision that holds a deleted secret can no longer start an instance. `Catalog.redirect`, in
`internal/control/catalog/revision.go`, does not ask `DeletedSince`, so it gives such a revision the traffic, and the instances of
the other are retired.

**Fix.** `rollback` and `traffic` refuse to give such a revision a share, and name the secret.

**Test.** `TestRevisionWithADeletedSecretIsGivenNoTraffic`.
