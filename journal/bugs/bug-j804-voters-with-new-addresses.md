# J804: moving the voters left other nodes without etcd, and nothing said so

**How it showed.** Three voters moved to new addresses, one after another. `node stop` refused each restart that the journal asked for. Afterwards two other nodes had no etcd, and `status` showed nothing. Found by a tester of the operator's tools.

**Cause.** A node learns the voters' addresses when it starts. A voter that has the old one cannot tell the moved voter from a dead one, so the refusal is right, and the instructions were incomplete.
`status` asked only its own node about etcd, and the others were not behind, since they copy the catalog from their peers.

**Fix.** [The instructions](../../docs/operations.md#etcd) name `--force` and the other nodes' restarts. `status` names each node that has the catalog only from others. It does not fail for that, as it does not for a node that only forwards: such a node sells, and follows releases.

**Test.** `TestStatusNamesANodeThatAloneLacksEtcd`. The case that first showed it was run again on real nodes, and both were named.

**Cost.** One more field in a node's status. Older nodes do not set it.

**Second reading.** A tester cut one of three real nodes from an external etcd. `status` named it within 3 s, and no longer 3 s after the cut had ended. It named no node while etcd was dead for all, nor as etcd came back.
The instructions for moving a voter were only read.
