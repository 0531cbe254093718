# J1940: a rollback sent a node the whole image

Open. Found by a run of CI at 3d246686, beside other clusters. In `TestDeploysSnapshotsAndRollbacksSendOnlyWhatANodeLacks/process`, a
rollback of clones sent one of three nodes 55,505,266 bytes, for an image of 47,566,821. The deploy before it and the snapshot after it
sent that node about 2 MB each. No answer was wrong. The cause has not been traced, and the test is unchanged.
