# J1843: the rollback of a release that came with a new secret takes the function down

Found by a model testing the operator's tools from outside. Revision 1 has a key under `secret_env`, and exits if that is not of its
API. The operator sets a key of the new API, and deploys revision 2, which takes it. `rollback` is recorded with no trial, and after
30 s says only that other revisions may still run. At 50 s every buyer gets 429. With no new value the rollback works. a219218a fails alike.

**Promise.** The changelog: "`rollback` and `traffic` first try a revision with a secret that it has never had." They change nothing if that fails.

**Cause.** `View.Unproven` takes a value for proven if any kept revision has started with it, whatever its code. So `tryUnprovenSecrets` tries nothing.

**Fix.** Only a start of the same deploy's code proves a value.

**Test.** `TestSecretThatOnlyNewerCodeTakesStopsNoOlderRevision`.

**Cost.** A rollback across a rotation takes one more start. It is refused while that gets only failures from a host that answered its deploy.
