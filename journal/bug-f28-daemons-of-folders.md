# F28: clones of a folder lacked its daemons

**Seen.** A daemon that reloads prices was missing in clones, which kept the old price. The deploy only warned.

**Cause.** CRIU saves the first process's descendants, and only an image's first process adopted daemons.

**Fix.** Every server's first process is a subreaper.

**Test.** `TestFolderKeepsItsDaemonsInClones`, which replaces the test of the warning.

**Cost, and what is left.** As in a container without an init, an orphan that ends stays a zombie unless the first process reaps it. So a clone with over 512 is
replaced before they use up its tasks (`TestCloneThatReapsNoOrphansIsReplacedInTime`).
