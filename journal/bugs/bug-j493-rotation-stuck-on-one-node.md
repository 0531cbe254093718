# J493: a server kept a replaced secret while one node could not publish

**How it showed.** The node that had taken a server's snapshot got a full disk, and in a second run lost etcd. 90 s after `secret set`, clones still answered with the former value, though four other nodes were sound. `status` did say so.

**Cause.** That node has the first turn to publish a new snapshot, and the others stepped in only if it stopped answering probes.

**Fix** (`publish/rotation.go`). Each node that stores the snapshot also steps in once those before it have had one `warmup_timeout` each, whatever kept them. The catalog takes only the first result, as before.

**Test.** `TestRotationPassesFromANodeThatAnswersButPublishesNothing` failed without it.

**Cost.** With the default, such a rotation takes two or four minutes longer than usual. One that fails everywhere, as with a wrong password, is tried by up to three nodes in place of one.
A server whose warm-up and trials together outlast `warmup_timeout` is started on a second node too.

**Second reading.** A node that had decided on a rotation and then waited for etcd refreshed whatever was the main revision by then: another node's rotation, or a person's new deploy. It now looks again first (`TestLateRotationLeavesARevisionThatNeedsNone`, which failed first).
Read: a rotation whose base has been replaced is refused, so none overwrites a deploy.
