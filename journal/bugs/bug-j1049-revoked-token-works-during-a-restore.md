# J1049: in a restore by the recipe, a revoked token works again until step 4, and what it deploys stays

Found at a219218a by a model testing the operator's tools from outside.

**How it showed.** On three voters, create a deployer's token, back up by the recipe, and revoke the token. Restore by steps 1 to
3 of the recipe. All nodes are ready, and a deploy with the revoked token succeeds, as a pipeline that still has it would try.
Step 4, a restart with `--recover-catalog`, makes the token void, but all buyers go on getting its revision. 2 runs of 2. A token
that was revoked before the backup is refused.

**Promise.** After a restore, no token that was revoked since the backup works again.

**Cause.** The recipe in `docs/recovery.md` starts all nodes, with their control ports, before anything begins a new epoch. The
saved folder has the node's own note of the catalog, so no voter objects. The threat model admits this for a restore without the
flag, but the recipe itself passes through that state.

**Fix.** The recipe gives the flag at the first start, to every voter. Nothing on the disks could tell a restore from a restart.

**Test.** `TestNoVoterOfARestoredClusterEverHonoursARevokedToken`.
