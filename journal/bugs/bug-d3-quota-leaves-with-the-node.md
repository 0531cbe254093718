# D3: the quota of a deploy left with the node that finished it

**How it showed.** SIGTERM came during a deploy. The deploy was confirmed, and the node exited with all the new function's rights.

**Cause.** The node drained first and awaited its deploys afterwards, and a deploy mints rights to its own node. Removals, fencing and late gifts could bring it rights too.

**Fix.** After the drain the node stops fencing, refuses further changes, awaits those under way, and then waits until the ledger shows it no rights, or they cannot move. The ledger refuses a gift to a draining node.

**Tests.** `TestStoppingNodePassesOnTheQuotaOfItsLastDeploy`, `TestDrainingNodeIsGivenNoRights`. Removals and fencing during a stop were only read.

**Cost.** In its last moments a node answers changes with an error that says to ask another. The simulator's ledger still accepts such gifts.

**Second reading.** Read the order of a stop's steps, and ran a stop of all nodes at once: all exited, and served again afterwards. Nothing was found.
