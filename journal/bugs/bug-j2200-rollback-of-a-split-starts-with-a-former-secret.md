# J2200: a rollback that ends a split starts replicas with the former secret

Found by a model testing the core from outside.

Open. It is minor, and the manual may be the thing to change.

## Steps

1. Deploy two revisions of a server with `secret_env`, and run `traffic shop 1=15 2=85`.
2. Run `secret set`, `rollback shop` and `scale shop 6`.

Replicas of revision 1 that start after the rollback have the former value, until the rotation publishes its revision some seconds
later. That showed in three runs of four; the fourth had a shorter start, and saw only three replicas. `traffic shop 2=100` does the same.
With no split, or with `1=0 2=100`, all have the present value.

`secret list` named the function for as long as any answer had the former value. So an operator who waits for it revokes nothing too
early, and this is no worse than a rotation with no command.

## Promise

[Servers](../../docs/servers.md#secrets): "A revision that gets traffic after a secret has changed, by `rollback`, `traffic` or a deploy
that overlapped the change, starts with the present value." It makes no exception for one that had a part of the traffic.

## Cause

`Catalog.redirect` marks a revision's secrets as replaced only if it had no share before. Either mark one whose share grows, or have
the manual say "a revision that had no traffic".

## Why it stays

No fix was built. By reading, a marked revision has no clones until its rotation is published. So each step of a canary after `secret set` would turn a cloned
function into replicas, in place of some seconds on a value that must still be valid. `TestRollbackThatEndsASplitGivesThePresentSecret` is an expected
failure. It looks at the record, since the instances show it only until the rotation.
