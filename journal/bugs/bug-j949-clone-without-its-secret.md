# J949: after a change of token, servers ran without their secrets

**How it showed.** Until a secret was set again, clones started with no file for it and got buyers, and nothing said so. Found by a tester.

**Cause.** A secret that could not be opened was taken for one that had been deleted.

**Fix.** The clone's start fails, and says which secret to set. A Go function already got such an error.

**Test.** `TestCloneDoesNotStartWithoutASecretThatCannotBeOpened`, which failed before.

**Cost.** After a change of token, such a server takes no buyers until its secrets have been set again.

Another tester ran the fix on real nodes, and did not break it.
