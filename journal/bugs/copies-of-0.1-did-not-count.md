# Stored copies of 0.1 stopped counting after an upgrade

`TestWhatEachReleaseStoredOpensWhole` builds four earlier commits, lets each store functions, revisions, secrets and schedules, and
starts this version on the same folders. For 7b44b41 it failed in 7 of 7 runs: a rollback said that no copy of revision 1 could be
reached, and advised deploying again. `status` said that the current revisions were only in memory. No file was lost.

The depot encrypted 0.1's clear copies in the background, after verifying them. By then the publisher had noted each file's inode
and change time. It took the rewritten file for one that somebody had touched, and withdrew it until its next reading. Every node
did so at the same moment.

A first guess was that the first upgraded node had kept the others out for their format, since its log says so. That is harmless.

| Option | Verdict |
|---|---|
| Tell the publisher of each rewrite | It needs a new path between two packages, and leaves a gap between the rename and the news. |
| Encrypt before verifying, still in the background | The publisher verifies by itself, and can still come first. |
| Encrypt before the depot opens, as for a former join token | Chosen. It lengthens one start, by one write of each copy. |

The unit tests opened each old file by itself, and so could not see this.
