# J2162: at a full connection limit, a rollback goes untried to clones that cannot start, and the function stops

Found by a model testing rollbacks from outside.

Open. It is a way back to [J2040](bug-j2040-rollback-of-clones-with-a-changed-secret-file.md) that 6f91955e opened. c03f4e22 made no trial at all.

## Steps

1. Deploy two revisions of a cloned server with `secrets: [key]`, a quota of 6, and `connection_limits` of 6 for its database. Its hook
   opens one connection. Revision 1's hook fails with a key of a new kind.
2. Set such a key, and run `scale shop 6`, as for a sale.
3. Run `rollback shop`.

The rollback is recorded, and fails after 33 s, since revision 2 still serves. From 48 s on every buyer gets 429, in two runs of two.
With `scale shop 3` it is refused within 2 s, and sales go on.

## Promise

The changelog: "`rollback` and `traffic` first try a revision with a secret that it has never had." Only
[J2141](bug-j2141-rollback-refused-at-a-connection-limit.md) says that the trial may be left out. The command does not warn of it.

## Cause

`Publisher.tryClone` counts `ErrNoPermit` as a trial that worked. The old revision is later stopped, though no successor has started.

## What was tried

Both answers to a trial that gets no permit were built. Refusing the rollback was J2141: it then fails after every rotation at a full limit,
also with a sound secret. Letting it pass is this bug, which takes a secret that the old code rejects as well, so that one was kept. A trial
that borrows a permit from a running instance was not built.

`TestRollbackIsRefusedIfAHookFailsWithASecretThoughNoPermitIsLeft` is an expected failure.

A later reading found no sure way to borrow one. The permit that an instance gives up goes to whichever connection has waited longest, which may be its
own successor's. A hook may need more permits than one instance holds, and to end a function's only instance is the stop that the trial is to prevent.
