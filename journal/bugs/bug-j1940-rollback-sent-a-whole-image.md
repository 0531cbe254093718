# J1940: a rollback sent a node the whole image

Found by a run of CI at 3d246686, beside other clusters.

**How it showed.** In `TestDeploysSnapshotsAndRollbacksSendOnlyWhatANodeLacks/process`, a rollback of clones sent one of three nodes
55,505,266 bytes, for an image of 47,566,821. No answer was wrong.

**Cause.** The patch back is made in the background, while the second copy is stored. Since 358f3c9d its context ended as soon as the
first copy was written, and a cancelled patch is not logged. So most releases had none. The test passed all the same while the node
could load the revision from its disk cache: 143 of 144 rollbacks on crowded cores sent nothing, and one a patch. A node with no
cached copy, or a slow disk, fetched everything.

**Fix.** `unlessDiskHangs` ends its work's context only if that fails or is given up. The wait for the patch back is bounded in the
same way, and a release does without it if the disk hangs.

**Cost.** A release waits for its patch back again, as in 0.3.

**Tests.** `TestReleaseHasItsPatchBackThoughThatIsMadeLast` holds that patch's file until the first copy is done.
`TestDiskThatHangsOverThePatchBackHoldsUpNoRelease` holds it for good. The test that failed is unchanged.
