# J2242: a rollback stops a cloned server with no hook, if the older code's sample fails with a secret's present value

Open. Found by a model testing the operator's tools from outside. A cloned server has `secrets: [key]` and no `after_clone`. It reads the
file in the handler of its `sample`, which gives 500 for a key of another kind. Revision 2 also takes a key of a new kind, and the operator
sets one. `rollback` is recorded with no trial, and after 30 s says only that other revisions may still run. From 40 s on every node answers
429, also for paths that need no key. Without the new value the rollback works.

**Promise.** The changelog: "`rollback` and `traffic` first try a revision with a secret that it has never had." docs/servers.md: the
command "changes nothing if that fails".

**Cause.** The fix of [J2040](bug-j2040-rollback-of-clones-with-a-changed-secret-file.md) takes the hook for the only place where a clone
can use that file as it starts, so `View.Unproven` asks for `AfterClone`. But each new instance also runs the sample, and is not ready if
that fails. By reading, `drainer.lackOfSuccessors` passes over a deleted secret on the same grounds.

**Why it stays.** No fix was built. The trial would have to judge the sample, and a sample also fails when its database is full or overloaded, which is a common
reason for a rollback. That would widen [J2145](bug-j2145-rollback-refused-at-the-hosts-own-limit.md) to every cloned server with a secret that was ever set again,
and no flag overrules a trial. The trial of a clone with a hook, and that of a Go function, do not judge the sample either.

**Test.** `TestRollbackIsRefusedIfAClonesSampleFailsWithASecretsPresentFile` is an expected failure.
