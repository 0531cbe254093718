# J553: a removal asked a holder once for each revision

**How it showed.** `forktree node remove` of a node that had just died with 72 copies took 10 s, with sites 120 ms apart. By reading, it fails at 15 s, and blames etcd. The dead node's rights stay stranded meanwhile.

**Cause.** The check that the node is no revision's last holder fetched a whole status for each revision, one after another.

**Fix.** The nodes that share a revision with it are asked once, together. Only a revision that none of them has is searched for as before.

**Test.** `TestRemovalDoesNotAskAHolderOnceForEachRevision`.

**Second reading.** Run with both holders of 16 revisions killed: removing one was refused. Once the other was back it passed, and every revision had two copies again 20 s later.
