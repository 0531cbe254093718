# K18: a rollback at a full quota stopped every clone of a server at once

**Found by.** A model that checked the promises from outside. Up to 97 of 761 requests got 429 while three functions rolled back,
and local clones took 2.4 to 4.3 s then.

**Seen again.** Two nodes each run one clone, with `quota: 2` and a deadline of 2 s. The revision before has a hook of 2.5 s, in
place of the busy cores. `rollback` refuses buyers.

**Cause.** A node with no spare right ended its clone 0.3 s after it had the other image. Only replicas took turns with other nodes,
or waited for a right to come, since a clone was taken to start within any deadline. After a rollback all nodes have the image at
about the same moment.

**Fix.** A node's last instance of any kind waits while under half of the fleet's would be left. A server's clones, and others that
have started slowly, also wait 3 s for a spare right.

**Cost.** Such a release takes 3 s and one start longer. The first runs were not repeated, so that they had this cause is inferred
from their start times.

**Test.** `TestRollbackOfSlowClonesAtAFullQuotaLosesNoRequest`.
