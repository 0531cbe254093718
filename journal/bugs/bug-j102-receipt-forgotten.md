# J102: a node that was away for long did not notice that etcd was restored

**How it showed.** etcd was put back to an older state, with no `--accept-catalog-loss`, while a node was away. Some 1,400 commands or more followed. The node then joined without a word, and by reading
deleted its copies of the releases that were lost.

**Cause.** Only 4,096 keys of commands are kept. Once the place of the node's last receipt had been forgotten, only the epoch and the revision were compared ([C12](bug-c12-another-catalog.md)).

**Fix** (`catalog/history.go`). A node now always needs to find its last command. The transaction that forgets receipts writes a page with an 8-byte digest of each one's id and revision,
and a session's first request reads the one page that could hold the node's. 1,024 pages are kept. A node whose command is in none is refused, so running out of pages costs an operator's flag, never data.

**Tests.** `TestNodeRefusesAnOlderCatalogThatHasSinceForgottenItsCommands` was the expected failure. `TestNodesReturnToACatalogThatHasSinceForgottenTheirCommands` shows that nodes which were merely away still join.
`TestHistoryKeepsOnlyItsNewestPages` drops the oldest page.

**Cost.** Keys under `history/`, about 6 MB after half a million commands. A node that was away for more than that needs `--accept-catalog-loss`, as does one whose receipt an older version dropped during an upgrade.

**Second reading.** Run with real nodes: a node that missed 4,700 commands on 1cf09d3 joined after the upgrade, and again after 4,900 more on this version. One that missed them on a99c5b9 was refused, as said above, and joined with the flag;
the message now names an upgrade as a cause. The test of dropping pages is new.
