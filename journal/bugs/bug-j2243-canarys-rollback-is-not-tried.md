# J2243: the rollback of a canary stops a server whose main revision cannot start with a secret's present value

Found by a model testing the operator's tools from outside. Replicas read `secrets: [key]` as they start. Revision 2 also takes a
key of a new kind, and is deployed with `--traffic 50`. The operator sets such a key. After a restart of the nodes, revision 1 starts no
instance, and revision 2 sells alone. `rollback` is recorded with no trial, and after 30 s says only that other revisions may still run.
From 40 s on every node answers 429. Without the new value the rollback works.

**Promise.** The changelog: "`rollback` and `traffic` first try a revision with a secret that it has never had." docs/servers.md: the
command "changes nothing if that fails".

**Cause.** For entries under `secrets`, `View.Unproven` leaves out the main revision (`r.Number != f.Main`). Having a share does not show
that a revision has started with the value, since only its files were replaced.

**Fix.** The main revision is tried too, if no node reports a ready instance of it. One that runs is not: the rollback leaves those instances alone, and a trial
could refuse the end of a bad canary for a full database ([J2145](bug-j2145-rollback-refused-at-the-hosts-own-limit.md)).

**Test.** `TestRollbackOfACanaryIsRefusedIfTheMainRevisionCannotStart`.
