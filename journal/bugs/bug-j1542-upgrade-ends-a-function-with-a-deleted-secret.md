# J1542: the upgrade from 0.3 takes down a function whose start secret was once deleted

Found at 675cce2a by a model testing the operator's tools from outside.

**How it showed.** On three nodes of a219218a, deploy a server with `secret_env`, and run `secret delete --force`. It serves on,
also through restarts, and `status` passes. Upgrade node by node. Every request gets 429 once the last node is new. 2 runs of 2.
Without the deletion, or with restarts of 0.3, it serves.

**Promise.** A rolling upgrade loses no request, and what an earlier release stored keeps serving. The changelog's steps do not name
this case.

**Cause.** The fix of J1047 also applies to deletions from before the upgrade. Instances gather on the old nodes, so buyers see
nothing until the last of those stops. A step in the changelog may be enough.

**Fix.** A snapshot of 0.3 stops only for a deletion that has left its mark, as those since the upgrade do. `status` still fails,
and says that the revision starts with a deleted secret.

**Test.** `TestOnlyADeletionSinceFormat4StopsAnEarlierRevision`.
