# J1840: a backup that is restored on spare machines answers the live cluster's buyers, with a withdrawn revision

Found by a model testing the operator's tools from outside. Six nodes are backed up, and a deploy then changes a price. As a
drill, the three voters are restored on other addresses, with their names, the join token and `--recover-catalog`. They get no command.
Within 25 s, 984 of 1,383 buyers at the gateways of three busy live nodes get the old price. With no load, `scale shop 20` on the live
cluster ended with 4 and 12 instances, and called the other rights stranded. The drill's gateways also pass requests to live instances.
All is well again once the drill stops. That `scale` fails at a219218a too.

**Promise.** Once `deploy` has succeeded without a warning, no other revision answers. The recipe begins with "Stop every node", and the quota
assumes unique names. But no page says how to test a backup, or that a drill must have no route to live nodes.

**Cause.** The restored catalog lists the live members' addresses, so its nodes dial them. Only the catalog's own protocols refuse another
epoch. `Mesh.Accept` takes the newest connection under a name for that node, so live nodes plan with the drill's and forward to them.

**Fix.** A node names its epoch in the handshake of the mesh, and one of another epoch refuses it.

**Test.** `TestNodeOfAnotherEpochStaysOutOfTheMesh`.

**Cost and limits.** After a loss is accepted, a node makes no new connection of the mesh until it has heard of the new epoch. Live nodes of 0.3
do not look at it. The copy still holds the join token, so a command that is given there and names a live node can reach it.
