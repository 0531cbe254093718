# J2241: after a new join token, a rollback to a revision whose secret no longer opens stops the function

Found by a model testing the operator's tools from outside. Revision 1 of a server has `secrets: [key]`, and revision 2 needs no
secret. The join token is changed, and `key` is not set again. `status` succeeds and names no secret, and `secret list` shows `key` as
usual. `rollback` is then recorded, and after 30 s says only that other revisions may still run. From 40 s on every node answers 429,
until the secret is set. If it is set again first, the rollback works. If it has been deleted, the rollback is refused.

**Promise.** The changelog: `rollback` and `traffic` "refuse one whose secret is deleted". One that no node can open is as good as deleted.
The recipe does say to set every secret again, so this takes an operator who goes by those that `status` names.

**Cause.** `Catalog.redirect` asks only whether a secret has a record, and `View.Unproven` only whether that has changed. `noteSealedSecrets`
opens the secrets of revisions in use, and not those of the one that a rollback would return to.

**Fix.** `rollback` and `traffic` open every secret of a revision that is to gain traffic, and change nothing if one does not open. The error says which to set.
`status` still names only the secrets in use.

**Test.** `TestRollbackIsRefusedIfASecretWasSetUnderAnotherJoinToken`.
