# J2240: a rollback stops a Go function whose older code cannot start with a secret's present value

Found by a model testing the operator's tools from outside. A Go function runs as replicas, which is the default. It has
`secrets: [key]`, and reads that with `sdk.Secret` as it starts. Revision 2 also takes a key of a new kind, and the operator sets one.
`rollback` is recorded with no trial, and after 30 s says only that other revisions may still run. From 40 s on every node answers 429.
Without the new value the rollback works. A server's rollback is refused in the same steps.

**Promise.** The changelog: "`rollback` and `traffic` first try a revision with a secret that it has never had." Neither it nor the known
issues except Go functions. The pages of [J1920](bug-j1920-rollback-with-a-changed-secret-file.md) and
[J2040](bug-j2040-rollback-of-clones-with-a-changed-secret-file.md) say that they are not tried, but nobody had run it.

**Cause.** `View.Unproven` looks at `secrets` only if the runtime is `process`. By reading, `databases` passes in the same way.

**Fix.** A Go function is tried if an entry under `secrets` or `databases` was set after its revision's start, as a clone or as a replica. The replica is started
from the revision's image, as a node would. To package it again, as for a server, means compiling, which on busy cores could outlast the trial's 20 s.

**Cost.** Such a rollback takes one more start. It is refused if that start fails for any reason, also because a host that it cannot start without is down.
The trial does not judge the sample's status, which is [J2242](bug-j2242-clone-with-no-hook-is-not-tried.md).

**Test.** `TestRollbackIsRefusedIfAGoFunctionFailsWithASecretsPresentValue`.
