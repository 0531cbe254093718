# J2040: a rollback stops a cloned server if the older code's hook fails with the present value under `secrets`

Found by a model testing the operator's tools from outside. A cloned server has `secrets: [key]`, and logs in with that file in
its `after_clone` hook. Revision 2 also takes a key of a new kind, and the operator sets one. `rollback` is recorded with no trial, and
after 30 s says only that other revisions may still run. At 50 s every node answers 429. Without the new value the rollback works.

**Promise.** The changelog: "`rollback` and `traffic` first try a revision with a secret that it has never had." docs/servers.md: the
command "changes nothing if that fails".

**Cause.** This is what the fix of [J1920](bug-j1920-rollback-with-a-changed-secret-file.md) left. `View.Unproven` looks at `secrets`
only if the revision is not cloned, though the hook is the one place where a clone can use that file as it starts. By reading, a Go
function's `secrets` and `databases` pass in the same way.

**Fix.** A cloned server with a hook is tried too, by one clone. A trial replica would have been simpler, but it needs the hosts that
start-up does, so their outage would refuse a rollback that works. Go functions are still not tried, nor is a server whose snapshot
holds a former value of another secret and may return to that.

**Test.** `TestRollbackIsRefusedIfAClonesHookFailsWithASecretsPresentFile`, whose second rollback comes during such an outage.
