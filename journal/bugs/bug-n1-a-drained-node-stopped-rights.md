# N1: a drained node stopped rights from moving

**Found by** a model testing the planners from outside.

**How it showed.** With one of three nodes drained, `scale shop 12` failed with 8, and all 64 rights stayed on one node.

**Cause.** Spare rights were dealt by room, and a weight of 0 counts as 1, so the drained node got some. The ledger refused the
whole gift for its sake, and nothing said so. The simulator's ledger took such gifts.

**Fix.** An account with no room is dealt nothing. A node leaves draining, fenced and removed recipients out of a gift, and logs a
refusal. The simulator's ledger refuses as the real one does.

**Tests.** `TestRightsMoveBetweenTheOtherNodesWhileOneIsDrained`.
