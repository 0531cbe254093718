# Publishing, and keeping two copies

The promise: a snapshot counts as published only after its full image is stored on two nodes. Figures are for the
600 MB checkout (a 449 MB file), on six nodes in three sites with modelled 10 Gbit/s links, on one 32-core VM shared
with other work.

## The order of a deploy

Warm, seal and sync here; have a node in another site fetch, verify and sync a copy; then one etcd transaction. Nothing
refers to the snapshot before that transaction, so a crash at any earlier step leaves only an unused file.

| Step, in three deploys | Seconds |
|---|---|
| build on the client | 0.7, 1.0, 1.0 |
| compile (cached after the first) | 1.3, 0, 0 |
| warm up | 1.9, 1.9, 1.6 |
| seal and sync the first copy | 2.0, 1.7, 1.8 |
| the second copy | 1.9, 1.5, 1.7 |

The two copies could be written at once, which would save under 2 s of 6 to 8. It was not built: a deploy is not on the
path of a spike, and the second copy now travels by the same code as every repair.

Candidates for the second copy are probed four at a time, so a dead site costs one timeout. A transfer may take long, but
only while its node answers probes, because a frozen node keeps its connections open.

## Collecting unused copies needs a fence

Failed deploys and old snapshots leave files. The obvious rule, to delete what nothing has referred to for ten minutes,
breaks the promise: a deploying node can freeze for longer than that between "both copies are stored" and its
transaction, and then publish a snapshot whose second copy is gone. A longer wait or a timeout on the transaction only
makes that rarer. This was found by reasoning, not by a failure.

So a node that wants to delete first rewrites its fence key in etcd, reads the functions in the same transaction, and
deletes only what is still unused, promising none of those copies meanwhile. A deploy reads etcd's revision before it
asks for its copies, and its transaction fails if either node's fence is newer. It then asks again, which costs one
`stat` on each node if nothing of its own was deleted. No clock is trusted; the ten minutes only keep retries rare.
`TestDeployThatSleptThroughACollectionIsFenced` plays the freeze out.

Staging records in etcd would also work, but a crashed deploy leaves one, and expiring those is the same problem again.

A function's current snapshot and the two before it are never collected, on any node.

## Finding a bad copy

| Check | Cost | Finds |
|---|---|---|
| `stat`: inode, size and change time | 1.5 µs | whatever went through the file system |
| read and hash every chunk (from the page cache) | 44-48 ms, 0.30-0.32 s of CPU | anything |

Reading everything each second would take a third of a core for each function. So a node that stores a snapshot does the
`stat` each second, and the full read when that changes, at start, and about every six hours. Every chunk is also
verified whenever it is served, so silent rot can cost a copy for up to nine hours, but never an answer.

| Damage | Back to two copies after |
|---|---|
| file deleted | 1.4, 1.7 s |
| four bytes overwritten | 1.8, 1.8 s |
| node restarted with an empty disk, the restart included | 2.3, 2.5 s |
| node killed for good | 13.2 s, of which 10 s is waiting for it to return |

## Who repairs

A central repairer would need electing, and would have to poll the fleet. Instead the two listed nodes mend their own
copies and probe each other each second. The survivor of a pair stores a copy elsewhere and changes the list by
compare-and-swap, so two repairers at once cost at worst a spare file. Without a quorum it does nothing, since it is
probably the one that is cut off.

Nodes that merely hold the image in memory stand by, and step in only if neither listed node has a copy. Their probes are
spaced by the fleet's size, to about 20 a second in all for each listed node: every 40 s at 800 nodes (by arithmetic;
not run at that size). A node that holds nothing sends nothing.

## What the tests found

`TestCrashAtEveryStepOfPublishing` kills a real node after each of 16 labelled steps, nine on the deploying node and
seven on the second, and reads the disks before anything can be repaired. It has found no snapshot published too early.
Its first run failed once because a deploy ended with an error before it reached the crash, and neither the test nor
the node had kept the error. Both do now. The probable cause, not a proven one, is a random failure to seal the captured
memory, which was fixed in the runtime at the same time.

## Limits

- Killing a process does not drop the page cache, so that test shows the order of the steps, not that the syncs work.
- Two corrupt copies are not pieced together from each other's good chunks; some node must hold the rest.
