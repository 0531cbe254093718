# C12: nodes accepted an empty catalog, and deleted every snapshot

**How it showed.** A node that started without `--etcd` or `--join` founded a cluster of its own, and collected all its copies ten minutes later. When an external etcd came back empty, the
nodes did stop, but systemd started them again, and they then did the same. A lone voter with an old disk lost a deploy once its peer had been restarted too.

**Cause.** Only a running process knew which catalog it had seen, and `collect` trusts whichever the node has joined.

**Fix** (`catalog/epoch.go`, `memory.go`). A catalog has an *epoch*, a random name under `fleet/epochs`. A node notes it in `peers.json`, with the revision and the last command that it saw. The first
request of every session checks all three before the node writes anything, and the node exits if one is missing. The command is checked by its receipt, which every command already
left, so a catalog that was restored and has since passed the node's revision is noticed too. etcd's cluster ID would not do: an empty etcd with the same flags has the same one.

`--accept-catalog-loss=EPOCH` on one node begins a new epoch that lists the old, and every node that knew the old one follows. The flag names what is given up, so it cannot excuse the next loss.
A folder that has snapshots but no note, as from 0.1, joins no catalog that has heard neither of the node nor of any function.

**Tests.** `TestNodesRefuseAnEmptyEtcdAndNoEtcdUntilTheirsIsBack`, `TestStartingNodeRefusesACatalogThatLacksWhatItKnew`, `TestLossThatOneNodeAcceptsHoldsForAllAndOnlyOnce` and
`TestFolderWithSnapshotsJoinsNoCatalogThatIsBlank` fail with the check taken out. `TestObjectionsToACatalog` lists the cases.

**What failed.** At first a node that objected to etcd went on to catch up from a peer in the wrong history, noted that, and then refused the right disk as well. A refused start now leaves the note as it was.

**Cost.** Nodes stay down until etcd is right or a person decides. Restoring a backup under nodes that kept newer folders needs the flag. Each change to the fleet's records costs every node a small synced
write. One key is new and `peers.json` has three more fields; older versions ignore them.

**Limits,** by reading. A node whose own folder is as old as the catalog cannot tell. Once 4,096 keys of later commands have pushed a receipt out, only the epoch and the revision are compared.
A folder with no note accepts any catalog of its token that has a function.

**Second reading.** Run: four-node clusters of the previous commit were upgraded in place (one by one, all at once, with a lone voter, with an external etcd; two also went back and forth), and each was then killed at random in eight rounds, during commands and starts; no node refused to start or lost the snapshot.
A node that had been started once without its flags could not join its real cluster afterwards, so a catalog that has had no command and no function is no longer noted (`TestNodeWhoseCatalogWasNeverUsedJoinsAnother`).
The first two limits above became [J101](bug-j101-lone-voter-wholly-old.md) and [J102](bug-j102-receipt-forgotten.md).
