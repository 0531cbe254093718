# Patches: a chunk travels once, and a moved heap travels as deltas

**Problem.** A release of four changed lines sent the whole image, 452 MB, to every node. Only a Go refresh and one function's container
revisions shared anything. Two starts of a server share no chunks at all, since every object lies at another address.

**Roofline.** What must travel is what is new, and 73 bytes a chunk for its hashes, which is 0.17% of the checkout. A node that builds
600 MB beside the old image must copy it (0.1 s of a core), hash it (0.2 s) and make its pages (0.4 s or more).

**Test bed** for the tables: real snapshots, taken out of a cluster's stored copies and compared offline on a busy 32-core Xeon VM. One
pair each, so bytes are exact for that pair and CPU times are rough. "From PostgreSQL" is 800,000 rows with a UUID, four short strings,
four numbers and a time, loaded by `pg` or JDBC into objects and a map, with 1% of the rows updated between the two starts. The
checkouts have the same data in both.

## What travels

| MB | Whole | Shared chunks alone | **With deltas** | Back again | CPU-s to index and compare | to apply and verify |
|---|---|---|---|---|---|---|
| Go checkout | 455 | 5.5 | **4.2** | 4.2 | 1.2 | 0.5 |
| Go, all data new | 455 | 437 | no patch | | 0.9 | |
| Node.js checkout | 457 | 458 | **20.5** | 21.0 | 3.4 | 0.9 |
| Java checkout | 478 | 479 | **25.2** | 31.6 | 4.3 | 1.2 |
| Node.js from PostgreSQL | 162 | 163 | **37.2** | 37.2 | 5.1 | 1.4 |
| Java from PostgreSQL | 185 | 186 | **77.9** | 80.3 | 6.6 | 1.9 |

The checkouts do flatter deltas: their objects are 2 KB strings. Small objects are mostly pointers and headers, and send 23 and 42%.
**For such heaps a tenth is missed,** and for every server a fiftieth is.

## The form of a delta

`zstd --patch-from` had given 17 and 30 MB for the two checkouts. But it is one stream with a window of the whole base: it cannot be
applied on several cores, nor before all of it has come, nor checked a chunk at a time. So each chunk has its own delta against the whole
base. The base is indexed by anchors, which are 16-byte windows chosen by their contents.

Every seventh chunk, scaled up, in MB. Each row after "exact runs" changes that row in one way.

| | Node.js checkout | Java checkout | Node.js from PostgreSQL | Java from PostgreSQL |
|---|---|---|---|---|
| zstd alone, no base | 417 | 428 | 90 | 120 |
| inexact runs with corrections, as in bsdiff (ca2cf2b3) | 24.1 | 27.2 | 67 | 103 |
| exact runs (c3cb4d12) | 21.2 | 27.9 | 57 | 103 |
| **steps between neighbouring pointers** (kept) | 19.6 | 22.8 | 40 | 84 |
| the same, for 12 low bits and not 16 | 21.1 | 27.1 | 43 | 87 |
| an anchor in 4 windows, not in 16 (kept where 64 MiB hold them) | 21.1 | 27.8 | 53 | 88 |
| following anchors that occur three times or more | 21.1 | 29.2 | 67 | 110 |
| no run under 64 bytes without an anchor, in place of 24 | 21.4 | 31.5 | 81 | 110 |

**The wrong guess** was corrections. Pointers that move together differ by one amount, so they should have cost nothing. They lost to exact
runs. We think, without having traced it, that collectors copy objects in another order each time, so the amounts change every few objects.
What does stay regular is the step from one pointer to the next within one heap, and that needs no base.

Looking slots up in batches, so that their cache misses overlap, took indexing from 2.1 s to 0.85. Heaps are searched at every eighth
byte. A chunk whose middle shows an odd shift, as code and files have, is searched at every byte. 128 chunks are tried first, so new data
costs 0.1 s of comparing and not seconds.

The patch back turns the same runs round, so it needs no second index: 1.1 to 3.6 CPU-seconds for the servers. It stays on the node that
made it. At first it was stored twice, which doubled what the second node was sent.

## A second checkpoint of a parent that is kept running: not built

The two PostgreSQL servers were run outside forktree, and their anonymous pages read twice, with 1% of the objects changed in place and a
full collection before each reading. That JVM had the serial collector, and its garbage was not dropped.

| MB | Whole | Shared chunks alone | With deltas |
|---|---|---|---|
| Node.js | 156 | 153 | 8.7 |
| Java | 442 | 157 | 3.1 |

So a kept parent is no substitute for deltas: scattered changes touch most chunks. With them it would send 4 and 25 times less than a fresh
start. But it helps neither a deploy nor a renewal, which must be fresh starts. Servers have no refresh hook, and the parent would be a process
outside the quota that holds its whole heap and runs its timers. It is the way to a fiftieth if servers get such a hook.

## How a patch travels, and what depends on it

A patch is a small snapshot. Up to 2 MB it comes straight from the nodes that store it. A larger one goes down the tree that the planner
gave for the image, and is applied as it arrives. A copy that requests wait for gives it 50 ms and then fetches chunks beside it. Any other
copy does so after 2 s with no chunk of it. Those two times were reasoned, not tuned.

At first a snapshot that was in the disk cache got no patch. A rollback to it then raced the disk against the network, and sent 18 MB of 42.
A node that holds the revision before now always takes the patch.

Each chunk that is made is checked against the new snapshot's root, so a wrong patch or base costs time. Stored copies are written whole,
the second one from the patch, so none depends on a base. The price is that the second node compresses the image again.

Storing compressed every chunk twice, once to name it and once to write it, and wrote on one core. It now keeps the payloads, writes on
eight, and has the disk start on them early. The first copy of the Go checkout took 1.3 to 1.5 s on twelve quiet cores, patches included.
It had taken 3.1 s beside other work; the two were not timed in turn.

## Sharing between functions

If any equal chunk were reused, a deployer could put guesses at another function's memory in its own heap, and see from a copy's time or
bytes which were right. Hiding the counters would not hide the time. So functions share only the layers that both their container images
have, by digest, and a bundle now keeps each layer in chunks of its own. To name a layer a deployer must have all of it. Layers under 1 MiB
are left out, since one may be nothing but a password. Two functions with a common 40 MB layer: each node received 1.5 MB for the second.

What can still be learnt is that some other function has the same layer, and which of its files that one has kept. What is given up is the
sharing of equal folders or Go modules under two names.

## Left open

- A rollback past one release has only shared chunks, so a server's heap travels whole.
- Chunks are shared on the wire, but each image still has its own memory and each copy its own file.
- A deploying node that lacks the old image fetches it to compare with, and does without patches after 10 s.
