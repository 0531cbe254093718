# Replicas unless the manifest says `clone:`

**Problem.** c10dbb62 cloned every program, and guessed from outside whether that was safe. Its README listed 25 ways to lose data or answer
wrongly, and about 12,000 lines of checks had not closed the kind: each fix to a guess broke some harmless program (seven of eight in one
sample), and a day of ordinary use found three more. Bun repeated `crypto.randomUUID`, .NET repeated booking codes, and a server that polls
for changed prices sold at a withdrawn one for good.

**Decision.** A manifest that says nothing gets replicas, which copy nothing and so are right for any program. `clone:` is the author's word
on a short contract, and the checks that stay report only what they saw. How each runtime does it is in [replicas](replicas.md) and the three
`clone-contract-*` pages; the bound on age is in [renewal](renewal.md).

## What a replica revision is

| Option | For | Against |
|---|---|---|
| A revision is an artifact and an optional snapshot | Says what it is | A second kind of stored thing: two copies, repair, encryption, the tree, standby, purge and `Forktree-Snapshot` would each need a second path |
| **A snapshot that holds the artifact and no process** | All of those work unchanged, and the first two promises keep their words | "Snapshot" now also names something that is only files |

The second was built, and the first only read. The node's whole change is one flag on a pool's source. A cloned function's snapshot holds its
artifact too, so a node can start a replica from the image that it already has, which is what happens past `max_age`.

Two packagings of the same files must differ, or `forktree snapshot` would publish nothing and running replicas would keep their data. Each
has a random mark.

## Smaller choices

- **Stored manifests.** One from before the key has no `clone` field, and must stay cloned; a new one that says nothing must not. So the field
  is always written, and its absence reads as "cloned, never expires, may call all its hosts". An old command therefore cannot deploy to new
  nodes, and a new command asks the node whether it heeds the key: an old node would drop it, and clone.
- **`min`.** A clone starts within a request's deadline and a replica does not, so the default is 0 for one and 1 for the other. The first
  version settled that in the parser. That left a function with no instance, and a start of seconds, exactly when its snapshot expired or
  was rolled back to replicas. The manifest now remembers that `min` was not written, and the node keeps one whenever instances are replicas.
- **The sample's five tries.** A clone that misses the deadline five times is broken. A new JVM is only cold, so a replica gets 100.
- **The 40 s limit on a replaced revision** would stop the old replicas before slow new ones were ready. It grows by twice the start that the
  deploy measured, as does the commands' default wait.
- **`deploy` waits for the first replica.** Otherwise the request that every user sends next is refused.
- **The stop for functions that were cloned** is checked before the warm-up, so that it is quick, and again in the transaction.

## Deploys side by side

A node warmed one function at a time, since each holds a heap, so a server that never became ready held up every other deploy for 120 s.
Sending the client to another node would have changed which CPU a snapshot is made on. Up to four now run at once while the machine has free
memory for all their `memory_limit_mb`; renewals take at most two of those places.
