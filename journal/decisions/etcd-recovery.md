# A voter never trusts its own disk

**Problem.** A node may come back with an empty, corrupt or old disk, and an old one looks healthy. Raft assumes that
a member remembers. Say A and B confirm a write while C is down, and B returns with yesterday's disk. B and C are a
quorum, and the write is gone. If it moved quota rights, they now exist twice.

## Options

Only the last was built; the others fell to argument and to reading etcd's source.

| Option | Why not |
|---|---|
| Restart from the disk, as etcd does | The case above. |
| Remove the member, add it as a learner, promote it | Three changes of membership for each restart, and power can fail between any two. With no quorum it needs `force-new-cluster`, which drops entries past the saved commit index, although they may have been confirmed. |
| **Keep membership fixed, and take the state from the others before each start** | Chosen. It is the recovery of Viewstamped Replication, and needs no coordinator. |

## How it works

The code is in `internal/catalog/voter`. A starting voter asks the other two.

- **They have a quorum.** One commits a write, which takes both of them, and sends its database. That is newer than
  anything the returning voter ever acknowledged.
- **They have none.** It reads all three disks, and takes the most advanced log, unconfirmed entries included, and the
  highest term. A voter that is still running restarts its etcd to answer, and so forgets the asker's old promises.
- **All are empty.** The first voter by name founds the cluster, and the others copy it.

It then writes fresh etcd files, with its vote for that term already spent, and starts as a follower that lags.

etcd's database has no checksums, and one flipped bit could be copied to every voter. So it is never read after a node
stops. A hashed checkpoint and the log, which has CRCs, hold the same. While it runs, it is [scrubbed](../bugs/bug-j940-rot-in-one-voter-spreads.md).

etcd runs as a child of the node, because it exits on a full disk and the node must keep selling. It listens only on
unix sockets, which are tunnelled through the peer port.

## Assumptions and price

- There are one or three voters, and one process for each name. Larger fleets can use an external etcd, for which
  none of this applies.
- At most one disk is bad at a time, where a disk stays bad until its voter has recovered. Two that are empty or
  corrupt are noticed, and the voters wait. An old disk together with another bad one may go unnoticed by the voters.
  A running node that has seen more than the store now holds then stops.
- **A restarting voter needs both others**, and without a quorum its node [only forwards](restarts.md). With one voter dead, restarting a
  second stops etcd until the first is back. Plain etcd would carry on; we chose safety. Running nodes keep serving.
  One other is not enough, not even the last leader: it cannot know what the two did while it was cut off.
  `TestConfirmedWriteSurvivesOneBadDisk` builds that case.
- A lone voter has nothing to compare with but its clients. It listens to them for 0.6 s before it serves, and stops if
  one has seen more than its disk holds. A node that objects later stops itself. If none was running, a node that had seen more [refuses to start](../bugs/bug-c12-another-catalog.md).
  No node uses it until [half of the others have checked it](../bugs/bug-j101-lone-voter-wholly-old.md).

## When a voter is gone for good

Start a node with the same name and address and an empty disk; it catches up by itself. A new address must be given
to the other voters, which takes their restart, and other nodes learn it at theirs.

If that is not possible, start the waiting voter once with `--recover-catalog`. If two disks are lost, start all three,
and give the flag to one of those two: on the intact voter alone it does not help. The voter takes the
best state that it can reach, and confirmed writes may be lost. Make sure first that the missing voter is stopped, not
merely cut off. Two voters must still run to make a quorum. The recovery begins a new [epoch](../bugs/bug-c12-another-catalog.md):
a node that had seen a lost command stops, and follows the recovered catalog at its next start.

## Measurements

One 32-core VM, shared with other work and overloaded by it (load average 70-150). Real processes, with 60 ms between
voters. `go test -run - -bench . -benchtime 1x ./internal/catalog`; three runs each.

| | Seconds |
|---|---|
| A follower is killed, until it has recovered and its node has joined | 1.3-1.4 |
| The same for the leader | 1.6-2.7 |
| The same for all three | 2.2-2.4 |
| Six clients write once each, 60 ms from the voters | 0.2 |
| ... just after the leader is killed | 1.3-2.9 |
| ... cut off | 1.9-2.2 |
| ... frozen | 2.6-4.7 |

A client probes its server twice a second and waits 1 s. One that had trouble connecting waits up to 4 s, and used to keep
that for as long as the connection lasted; now it shrinks back within some seconds of quick answers. At first a write that had gone to a dead leader waited for its
own timeout: 2.4 s after a kill, 2.8-3.3 s after a cut and 2.1-3.2 s after a freeze. Resending when the term changes
helped with cuts; with kills and freezes these few runs show no clear gain. Heartbeats of 50 ms failed over no faster
than those of 100 ms.

800 nodes, all in one process and with no delay to the voters, started together with the voters from one address.
All saw all after 3.7 s (one run, with 50 ms heartbeats). With each voter held to one core, which other work
also used, it took 12-17 s in four runs. An idle client used 0.2% of a core. With one
client, a voter's etcd used 2.5% and its node 1.9%, the link model included; with 800 and one core,
7-8% and 5-6%.

## What the tests found

`TestLedgerIsLinearizableUnderFaults` checks publishes, transfers, removals and reads with porcupine, while voters are
killed, frozen and cut off, lose their disks, and die in the middle of a recovery. Its kills leave the page cache
intact, so it does not test a real loss of power.

- A voter that caught up from the leader's snapshot kept its old checkpoint, so its disk counted as damaged until the
  next write. etcd's applied index does not move on a snapshot; checkpoints now follow the committed one.
- etcd's log reader, started at a checkpoint, returned entries that a later leader had overwritten. We replay the log
  ourselves.
- A delayed first registration could undo a later removal, as its guard, "the key is absent", had become true again.
  A removed node now leaves a tombstone.
- A voter's node could join through the other two before its own disk was sound, so a rolling restart might have
  spoilt two at once. Joining now waits for the node's own voter, for up to 10 s.
- **A confirmed write could be lost**, which reading the code found and the history test never did. Say a leader is cut
  off with unconfirmed entries, and is later sent a whole database that ends among them. Its log file then has no gap,
  and we replayed it as sound: the dead entries, and the new leader's after them. If all voters then restarted and this
  log was chosen, it undid what had been confirmed. The replay now heeds etcd's note of each database.
  `TestDeposedLeadersEntriesDoNotComeBack` lost a publish in 10 of 10 runs before,
  and in none of 10 after.
- After that fix a disk counted as bad from a leader's database until the next checkpoint, half a second later. We wrote
  that down as a price. It was a defect: with one more disk lost in that time, no voter would start without an operator, and
  `TestVoterFarBehindCatchesUp` once fell into it. A quicker checkpoint would only shorten the time. Reading etcd's own copy
  would trust a file with no checksum. Making the voter recover instead would need both others, just when one may be dead. So
  the voter now takes raft's traffic itself, and seals the database to disk before raft hears of it.
  `TestVoterKilledAsItCatchesUpHasASoundDisk` was stuck in 6 of 6 runs before, and in none of 30 after.
- The history test itself was wrong: it let one node give to another that had not joined yet. It failed 2 of 10 long
  runs, both with seed 5, and only one could say where. With that start put back and no fault at all, seed 5 fails 10 of
  10 times, and nine other seeds 3 of 90, each time on a gift to a node that is not yet a member. That accounts for both.
- The mended test has passed 227 more seeds, 13 at a time on three cores: 4,540 faults and 188,867 operations. Those
  ran before the fix above, which this test did not find: a run writes only about one checkpoint's worth.
  After the fix, 78 seeds passed on starved cores, and 73 more with a checkpoint every 10 entries and etcd keeping only 3.
