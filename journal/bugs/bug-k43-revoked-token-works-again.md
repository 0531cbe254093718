# K43: a revoked token still worked, or works again

Open for a restore that no node can see. The split is fixed as far as the command's word goes.

**Found by.** The threat model admitted it.

**The split.** Most nodes, cut off together, vouch for each other's tokens. `token revoke` on etcd's side printed `Revoked` and exited
with 0. It now fails, and names them, unless so many witnesses have confirmed it that the rest are no majority. So a revocation that is
confirmed holds everywhere within 5 s. One that is not stays recorded, and the token works on the far side until the split heals.
Those nodes cannot tell the split from an outage of etcd, in which named tokens are promised to work.

**The restore.** With every data folder put back, the cluster has exactly the bytes of one that was stopped when the copy was taken, whose
tokens must work. No rule can tell the two apart. Files' inodes and times would show `cp`, but not a disk's snapshot, and would void the
tokens of a cluster that was only moved. `--recover-catalog` supplies the missing fact.

**Tests.** `TestRevocationIsNotConfirmedWhileMostNodesMayVouchForTheToken`, and the expected failure
`TestDataFolderThatIsPutBackWithNoFlagRevivesNoRevokedToken`.

**Cost.** `token revoke` also fails while most nodes are merely dead.
