# J1004: while the first node of a login was cut off, `scale` said that a deployed function did not exist

**Found by** a model testing the core from outside, at a219218a.

**How it showed.** Cut one node of four off, list it first in `FORKTREE_API`, and deploy a function. `scale` then said that none had
that name. For an older function, it advised removing the healthy nodes, on which rights were "stranded".

**Cause.** `scale` went to the first node that answered a ping, which trusted its own copy of the catalog.

**Fix.** While that node waits for etcd, the command asks the others, and goes through one that has it. A node says that a function is
missing only after etcd has answered. A failure from a node without etcd says so.

**Test.** `TestScaleIsNotJudgedByACutOffNodeThatComesFirstInTheLogin`.

**Limit.** A request that names nodes stays with the first node if that knows the function, since it may be meant for that side of the cut.
