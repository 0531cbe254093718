# J2049: a lone voter's full disk keeps the cluster from starting, though the changelog says that none does

Open. Found by a model testing the operator's tools from outside. Two nodes, of which one is the only voter, are killed. The voter's disk is
full when they start. After 45 s neither has opened a port, and the voter logs "no space left on device". So it is with three voters whose
disks are all full. With room on the disk, they sell within seconds.

**Promise.** The changelog: "A full disk no longer keeps a cluster from starting." The fix of U6 covers one voter of three.

**Cause.** A voter writes its whole state anew at each start, and nodes that all restart have nobody to catch up from.

**Tried, and not kept.** The voter kept a file of 48 MB in reserve, deleted it before it wrote its state, and made it anew afterwards. The case
above then sold. But with a program that went on filling the disk, as a log does, only the first restart worked: the program took the freed
room, and after the second restart nothing sold for 30 s. A reserve must also grow with the catalog, which may near 1 GB. A sound fix would
serve from the state as it was read, without writing it. No data is lost: the voter starts by itself once there is room.

**Test.** `TestLoneVoterStartsOnAFullDisk`, an expected failure.
