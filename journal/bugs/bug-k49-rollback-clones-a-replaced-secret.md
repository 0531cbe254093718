# K49: a rollback started clones with a replaced secret

**Found by.** The project had admitted it, and a model reproduced it.

**Seen.** 80 of 83 answers after a rollback used the former password.

**Cause.** Only replicas heeded the mark. A clone has the value in its snapshot's memory.

**Fix.** No clone starts from a snapshot that holds a replaced value; see [M2](bug-m2-older-revision-gets-a-replaced-password.md).

**Test.** `TestRollbackStartsNoReplicaWithAReplacedSecret`, now with clones too.

**Cost, and what is left.** Such a rollback takes a replica's start time. A part of a secret, or one in HTML's entities, is still not
hidden in logs.
