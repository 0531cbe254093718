# J102: a node that was away for long does not notice that etcd was restored (open)

**How it shows.** etcd is put back to an older state, with no `--accept-catalog-loss`, while a node is away. Some 1,400 commands or more follow. The node then joins without a word, and by reading
deletes its copies of the releases that were lost.

**Cause.** Only 4,096 keys of commands are kept. Once the place of the node's last receipt has been forgotten, only the epoch and the revision are compared ([C12](bug-c12-another-catalog.md)).

**Why it is open.** Refusing whenever a receipt is too old would keep out every node that had merely been off for a while. A fix needs a record of the history that is bounded and yet never forgets a fork; none was tried.

**Test.** `TestNodeRefusesAnOlderCatalogThatHasSinceForgottenItsCommands`, an expected failure.
