# J2041: `status` and `node drain` overlook a deleted entry under `secrets`, and the drain stops the function

Found by a model testing the operator's tools from outside. Replicas with `secrets: [key]` and `quota: 1` read the file as they
start. After `secret delete key --force`, `status` exits with 0 and does not name the secret. `node drain` then succeeds, and every buyer
gets 429. With `start_secrets`, `status` fails and the drain keeps the instance. `status` also exits with 0 once the secret under a Go
function's `databases` is deleted, and its statements fail.

**Promise.** docs/servers.md: after `secret delete --force`, "`status` fails". docs/operations.md: with no right to spare, a drain "first
checks that the secrets and hosts of the function's start are there".

**Cause.** `census.shortfalls` and `drainer.lackOfSuccessors` ask `View.Lacking` and `DeletedSince`, which list only the secrets that a snapshot holds.
[J1841](bug-j1841-rollback-to-a-deleted-secret-file.md) added `View.unset` to changes of traffic alone.

**Fix.** Both also ask `View.Missing`, which lists the other secrets that a revision names and that are not set. The drain cannot tell
whether a start reads the file, so with no right to spare it waits for the secret, or for `node stop`.

**Test.** `TestStatusAndDrainHeedADeletedSecretThatIsReadLater`.
