# J50: clones of a folder had their node's groups

**How it showed.** On a node that was started with a supplementary group, as `sudo` gives, clones had that group and their parent did not.

**Cause.** CRIU calls `setgroups` only for a thread that has some. The warden dropped its own only for images.

**Fix.** Every warden that restores drops them, and each thread's groups are checked before it runs.

**Test.** `TestClonesHaveNoneOfTheirNodesGroups`.

**Cost and limits.** None.

**Second reading.** Ran its test, and read the check of groups; nothing found.
