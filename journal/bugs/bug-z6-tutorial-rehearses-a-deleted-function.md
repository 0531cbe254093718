# Z6: the tutorial's `rehearse` came after its `delete`

**Found by** a model running a shop's real work.

**How it showed.** It exited 1 with `no function is named "hello"`.

**Cause.** The command stood outside the blocks that the test runs.

**Fix.** It is in a block, before the delete.

**Test.** `TestTutorial`.

**Cost, and what failed.** 12 s of that test.
