# J1543: setting a deleted secret anew lets new instances start with the deleted value

Found at 675cce2a by a model testing the operator's tools from outside.

**How it showed.** On three nodes, a server answers with its `secret_env` variable, and has a canary at 10%. Run `secret delete
--force`, as for a leak, and restart the nodes. No instance starts, and `status` says to set the secret again. Set a fresh value.
New replicas start, and all answers of the next 20 s have the deleted value: 548 and 537 in two runs. `status` names the former
value, and exits with 0. That lasts as long as the split. By reading, it also happens with no split until the new snapshot is
published.

**Promise.** After `secret delete --force`, no new instance starts with that value (`docs/servers.md`).

**Cause.** `View.DeletedSince` and `withoutReplaced` ask only whether the name is set now. The deletion leaves no mark in
`Holds.Replaced`, so the next `secret set` turns it into an ordinary rotation.

**Fix.** A deletion marks the value as replaced in every revision that holds it. `secret set` first makes up any mark that is missing.

**Tests.** `TestDeletedSecretGetsNoFurtherTrafficAndNeverComesBack`, `TestOnlyADeletionSinceFormat4StopsAnEarlierRevision`.
