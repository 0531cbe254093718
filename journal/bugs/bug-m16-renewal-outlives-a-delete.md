# M16: a renewal went on running a deleted function

**Found by.** A model testing releases and renewals from outside.

**Seen.** After `delete`, the program ran its migration, and three trial clones each took a job.

**Cause.** The start ran under the node's own context.

**Fix.** It ends as soon as its node hears that the snapshot is replaced, out of use or deleted, or that one of its secrets has
changed.

**Test.** `TestRenewalEndsOnceItsRevisionIsDeletedOrReplaced`.

**Cost, and what is left.** `delete` does not wait for that process, which gets its `grace`.
