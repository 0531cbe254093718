# Replicas of ordinary servers

[Replicas by default](replicas-by-default.md) says why a server starts itself unless its manifest asks for clones. This page says how.

Test bed: one 32-core VM shared with other work, at a load of 40 to 60, so times are rough and on the slow side. Linux 7.3, two or four nodes as processes.

## The problem

A server's only cold start was its parent's, which was made for CRIU: agents, a preloaded library, refused system calls, the host name `function` and process 1000.
Deno died in our agent for Node.js, and Go's child processes and .NET's reserved addresses could not be saved. A replica must have the wall and none of that.
It must also start from a cloned function's snapshot, once that is past its `max_age`.

## Decisions

**One layout for both kinds of snapshot.** The code is an archive with the folder and the start secrets, and the memory holds the container image. A cloned function's snapshot has the same, with a checkpoint beside them.
Storing the artifact as it came would save packing it again, but needs a second reader, and the reader for cloned snapshots is needed anyway. With one, the deploy's trial replica also takes the very path that later ones do.

The folder in a cloned snapshot is pristine because no server can write in it. An image's bundle lies unchanged before what the parent added, and is opened afresh.

**One jail for a revision's replicas on a node.** A jail for each would make host names and secrets simple, but would unpack the folder each time, and no two would share its pages. So what differs is mounted in each cell:
`/etc/hosts`, `/etc/hostname` and the file `$FORKTREE_WARMUP`. An overlay gives each its own inodes, or one replica's `flock` on its own script would stop the next.

**A random host name, and a random first process id.** The instance's id would be a friendlier name, but all trial replicas have the same one. The name has 60 random bits, so `host:pid` is unique. A process id alone repeats by chance,
once in about 30,000 pairs where `pid_max` is 32,768. In containers it always does. The name comes first in `/etc/hosts`, or Python's `getfqdn` would say `localhost` in all.

**Start secrets stay in the snapshot.** Reading them at each start was the first plan, since nothing secret would then be stored. But a wrong password would at once stop every new replica of the revision that serves,
where the documents promise that it only fails the next revision. Files under `secrets` are read at the start, and follow rotations.
That alone made a rollback after a rotation replace working replicas with ones that had the revoked value: 23 answers came from those, with a start of 4 s. Always reading today's value was built, and failed
the test that a wrong password leaves the old revision scaling. So the catalog notes, in each kept revision, the secrets with which a later one has started on a newer value, and replicas read only those afresh.

**Volumes turn read-only after start-up.** Read-only from the start would refuse images that cloned before, such as one that writes a pid file there. Writable for good would lose data silently. Each Volume is a mount of its own from the start,
so that a working folder inside it is covered too, and the kernel refuses the change while a file is open for writing. That is the check, with no search of descriptors.

**The hooks are kept, and so is their one check.** Programs start workers in them. A server whose workers no hook can reach is still refused if it has one. Sending the hook once would leave the other workers without it, unnoticed.

**Fitness is what a start needs:** root, the architecture, `/dev/fuse` for an image, and the command's program if that is the node's. Recording every program that the trial ran would catch `sh start.sh` too, but their real paths
carry versions, and an upgraded node would be unfit for nothing.

**A format number.** Release 0.2 kept older nodes out with sentences after the architecture's name. The state now has a number, and the architecture under another key, which keeps 0.2's nodes out too.
A Node.js folder and a BusyBox image that release 0.2 had published were cloned after an upgrade of their cluster.

**CRIU's version** is in a cloned snapshot's state, and a node with an earlier one is unfit. Only CRIU 3.17 was at hand, so the test changes the recorded version.

## What a start takes

As the deploy measured it, once each. Memory is the replica's own, without the files that it shares.

| Server | Until ready | Memory |
|---|---|---|
| Bun, or Go with a child process | under 0.1 s | 2 MB |
| Deno | 0.1 s | 10 MB |
| ASP.NET Core | 0.6 s | 18 MB |
| `seats-python` | 0.9 s | 81 MB |
| `checkout-java`, 600 MB of tables | 3.6 s | 877 MB |
| `checkout-node`, 600 MB of tables | 16.0 s | 660 MB |
| nginx and PHP-FPM, image | 0.3 s | 4 MB |
| Next.js, image | 1.7 s | 43 MB |
| Django with three workers, image | 3.0 s | 137 MB |
| Tomcat, image | 4.9 s | 171 MB |

Three further replicas, each added by `forktree scale`, took 0.88 to 0.98 s in Python, 2.6 to 2.8 s in Java and 15.8 to 18.4 s in Node.js. So nearly all of a start is the program's own, and no cells are kept ready as they are for clones.

## Left as it is

- A replica does not see its cgroup. The JVM and Node.js are told `memory_limit_mb`; .NET, Bun and Deno are not, and may collect garbage later than they would in a container.
- `org.crac`'s callbacks need the agent, so they do not run in a replica, as on any JVM without CRaC.
- A replica serves before its compiler has warmed up.
