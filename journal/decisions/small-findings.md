# Small findings

The review of 1cf09d3 also noted things that it had seen once, or only read, and limits in the documents that looked like bugs. This is what became of each.

## Seen once

| Finding | Outcome |
|---|---|
| The largest `order` of a scale request spoils all later ones. The longest `--hold` ends at once, and the longest `timeout` gives 502 | Fixed as [I9](../bugs/bug-i9-extreme-values-overflow.md) |
| A lone voter on an old disk loses a deploy once its peer has restarted too, though the peer's note knew better | Fixed as [C12](../bugs/bug-c12-another-catalog.md). If the voter's own note is as old, it now waits for its peers: [J101](../bugs/bug-j101-lone-voter-wholly-old.md) |
| A `rollback` that had taken effect ended with only "no node of the cluster answers" | Fixed: the wait outlasts silent nodes, and its error says that the change is recorded (`TestWaitForAMoveOutlastsNodesThatDoNotAnswer`) |
| Orphans passed a part of an image round, and buyers got 429 and 502 for 503 | Fixed as [J281](../bugs/bug-j281-clones-of-a-part-of-an-image.md) |
| The manifest refuses `priority` | No bug: it was planned and never built, and no document offers it |

## Limits that were written down

**A second copy stayed in the first one's site.** Fixed as [A8](../bugs/bug-a8-copies-stay-in-one-site.md).

**Two damaged copies were not pieced together.** Fixed with [C5](../bugs/bug-c5-copy-rebuilt-uncompressed.md), also across a crash at any step (`TestCrashAtEachStepOfPiecingTwoCopiesTogether`).
A copy whose head is damaged counts as lost, since its key is there.

**Rot is looked for only every six hours or so.** That stays. Only reading finds rot, so any period leaves a time in which it is not known. It is never served, since each chunk is verified when it is read,
and a copy is also read [from the disk](../bugs/bug-c11-rot-beneath-the-cache.md) at each start and before the other is given up. To lose a snapshot, both copies must rot within one period, and in the same chunk or a head.

**With one voter down, restarting a second stops etcd.** No fix is possible while a disk may come back old. Say C is down, and B restarts beside A, which was cut off before. Either nothing happened meanwhile,
or B and C confirmed a write, and B's disk is from before it. A and B see the same in both cases, and in the second, going on loses the write (`TestConfirmedWriteSurvivesOneBadDisk`).
`node stop` and `node drain` refuse to cause this, and an external etcd, which trusts its disks, does not have it.

**A node that restarts without etcd uses none of its rights.** No fix is possible either. While it was down it may have been fenced or removed, and its rights given to a node that it cannot reach now. Its disk is the same
as if not, and using them would then exceed the quota. The [model](fencing.md#the-model) finds another way, a gift of its last process that is still on its way.

**Without fencing, a function stops while all its rights are on failed nodes.** A dead node looks the same as one that is cut off and sells, so using its rights could exceed the quota. Only an operator
or a fencing command can tell. The planners keep rights on two nodes where they can. They cannot under a `scale` that holds the whole quota where it already ran: moving an instance means
ending it first, which breaks the hold, or starting its successor first, which breaks the quota.

## Do a deploy's processes count against the quota?

No. The quota bounds instances, and a process is one from when it is given a published snapshot. That is also how the checker has always counted them, by the image that each has open.
A warm-up starts from the program, or for a refresh from a private copy, and its trial clones from a capture that is not yet published. They are never in a pool, so no buyer's request
can reach them (`TestDeploysTrialsTakeNoRightAndServeNoBuyer`). No process that counted at 1cf09d3 has stopped counting; the documents were silent on these.

Counting them would not work. A first deploy has no rights yet, a server's checks need its parent and a clone at once even at a quota of one, and at a full quota each refresh would have to end
an instance that serves buyers or a hold. What they can cost is bounded otherwise: a node runs one warm-up at a time, with the manifest's limits.

**Is that a weaker promise?** The promise bounds instances. [The outside checker's](../measurements/promise-checks.md) wording, P43, says "processes", and it faults the documents for not mentioning these. They now say that these do not count, and that none serves a buyer.
Read as every process, P43 could not be kept together with the others. Take a function whose `min` and quota are 1, and a deploy of code that cannot start. P61 needs a process of that code to be tried. P40 and P6 forbid ending the one instance for a deploy that
releases nothing. So there are two processes, and one instance. What follows for an operator is that a node needs memory for a warm-up beside its instances, and that a warm-up's calls reach other hosts beside theirs.

**Second reading.** Only read, and agreed. By its bare word, "processes", P43 is exceeded during a deploy at a full quota, as it was at 1cf09d3; its own check counts only those with a published image.

## A kill at each step

| While a node | Test |
|---|---|
| publishes | `TestCrashAtEveryStepOfPublishing` |
| takes over a draining node's copy | `TestDrainOutlivesASuccessorThatCrashesAtAnyStep` |
| takes a copy that moves to a second site | `TestCrashAtEveryStepOfMovingACopyToASecondSite` |
| hands its copies over | `TestDrainingNodeThatDiesAtAnyStepLeavesTwoCopiesInTheEnd` |
| pieces two damaged copies together | `TestCrashAtEachStepOfPiecingTwoCopiesTogether` |
| encrypts a copy under a new token | `TestCrashAtEachStepOfChangingTheKey` |
| replaces its voter's state | `TestFolderOutlivesACrashAtEachStepOfInstalling`, on the folders that a kill would leave |
| waits for others to check its lone voter | `TestLoneVoterWhoseWholeDiskIsOldShowsNoWithdrawnRelease` |

Beginning an epoch and forgetting receipts each take effect in one transaction, and a node's note in one rename. Moving a copy to a second site has the same steps as a drain, and deletes nothing.

**Second reading.** The arguments above were only read, and no fault was found in them. The three about a restart and fencing each rest on two histories that look alike, and hold for as long as a disk may be old and no clock is trusted.
That a deploy's processes are no instances is a definition: a host that they call still sees them, beside a full quota.

## Tests that have failed on a crowded machine

At 73d7a81 `TestFullDisksStopDeploysButNotSales` and `TestSalesAndScaleOutGoOnWhileEtcdIsDown` each had 1 to 3% of their requests refused as overloaded, just as other builds and checks began on the machine.
The two clusters share nothing, and both lost touch with their planners in the same four seconds. So the machine is taken to have starved them, which was not reproduced. Neither test was changed.
Six others that failed so at 1cf09d3 passed when run again at a load of 30, and their causes remain unshown.
