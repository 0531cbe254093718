# J1920: a rollback stops the function if the older code cannot start with the present value under `secrets`

Found by a model testing the fixes from outside.

## Steps

1. Set `key`. Deploy replicas with `secrets: [key]` that read the file at each use, and exit if a login at their start fails.
2. Deploy other code, and set a value that only this code takes. It sells.
3. Run `forktree rollback shop`.

The change is recorded, and the command fails after 30 s. At 50 s every node answers 429. Without the new value the rollback works.

## Promise

docs/servers.md, Secrets: with no former value to return to, "the command tries the new value first, and changes nothing if that fails".

## Cause

This is J1843 for the third key of that table. `View.Unproven` goes by `RotatedSince`, which knows only `Holds.SetAt`, and so only
`start_secrets` and `secret_env`. J1841's check for deletions covers all of `SecretsUsed`, but the trial does not.

## Fix

A server's replicas are also tried if an entry under `secrets` was set after their revision's start. The test is
`TestRollbackIsRefusedIfReplicasFailWithASecretsPresentFile`. Such a rollback takes one more start.

The two times may be from different nodes, so a value that was set within their clocks' difference of the deploy can go untried. Go
functions, and clones that read the file in a hook, are not tried; nobody has tested those.
