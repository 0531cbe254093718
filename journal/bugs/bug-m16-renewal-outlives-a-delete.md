# M16: a renewal went on running a deleted function

**Found by.** A model testing releases and renewals from outside.

**Seen.** After `delete`, the program ran its migration, and three trial clones each took a job.

**Cause.** The start ran under the node's own context.

**Fix.** It ends as soon as its node hears that the snapshot is replaced, out of use or deleted, or that one of its secrets has
changed. Its process gets its `grace` and holds no right, so nodes name such functions in their status, and `delete` waits for that.

**Tests.** `TestRenewalEndsOnceItsRevisionIsDeletedOrReplaced`, `TestDeleteWaitsForTheProcessOfARenewal`.
