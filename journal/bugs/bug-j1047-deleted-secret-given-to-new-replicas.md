# J1047: new replicas start with a secret that was deleted, and no command says so

Found at a219218a by a model testing the operator's tools from outside.

**How it showed.** Set the secret `db`, and deploy a server with `secret_env: {DB: db}` that answers with that variable. Run
`forktree secret delete db --force`. It prints "Deleted db." Restart all nodes. The new replica answers with the deleted value.
`secret list` says that no secret is set, and `status` exits with 0 and names nothing. 2 runs of 2. Under `secrets`, the value is
gone.

**Promise.** `--force` deletes a secret "even if a function uses it". The comment at that flag recommends it for one that has
leaked, since functions "then fail to read it". After a `secret set`, the command, `status` and `secret list` all name the
functions that still have the former value.

**Cause.** Replicas take their start secrets from the stored snapshot (`withoutReplaced`, in `internal/runtime/process`).
`RotatedSince` in `internal/control/catalog/secret.go` passes over a secret that is no longer set, so nothing reports the revision
or stops it.

**Fix.** A snapshot that holds a deleted secret is not cloned, and its replicas fail to start with the secret's name. `status` fails,
and names the function. Running instances go on.

**Test.** `TestNoInstanceStartsWithADeletedSecret`.
