# Changing prices without moving the heap

The edits described here have since become [deltas, for every kind of release](patches.md).

Test bed: one 32-core VM, shared with other work; four nodes in two sites.

The aim: changing 1% of the prices moves at most a tenth of the image to a node that holds the old one.

## Chunks are too coarse

The checkout's offers lie all over its heap, between their descriptions. The test changes 1% of them, drawn at random:
2,791 prices in the 600 MB heap, which is 450 MB on the wire.

| What travels | Share of the image |
|---|---|
| everything, as after a deploy | 100% |
| the 64 KiB chunks that changed | 18.1%: a miss |
| the bytes that changed, and every chunk's hashes | 0.17%, or 780 kB |

Both figures come from `TestRefreshMovesOnlyWhatChanged -refresh-heap-mb 600`, and were the same for a second refresh on
top of the first. At the test's usual 64 MB the patch is 0.20%.

Moving the prices into one table would have met the aim with whole chunks, but only for heaps that are laid out with
care. Smaller chunks would add hashes and frames to every spike for the sake of a rare event. So the example's layout
and the chunk size are as they were, and a refresh publishes a patch.

## A patch is only a hint

It lists each chunk's hashes and its edits. A node rebuilds the Merkle tree from the hashes, makes each chunk from its
old image, and verifies it like one from the network. Whatever is missing then is fetched as usual. So a patch that is
lost, corrupt or made for another base costs time and cannot mix two states, and nothing repairs it. The hashes are
nine tenths of this patch; they let a node pass on its first chunk before it has made the last.

A patch comes straight from the two nodes that store it, so its edits are capped at 16 MB, and at a quarter of any one
chunk. Larger changes go down the tree as whole chunks. The second stored copy is made from the patch too, on a node
that stores the base.

## The hook

It runs in a writable copy of the published memory, not in an instance that has served buyers: their leftovers would be
in every clone. The collection that ends a deploy is skipped, since one dirties much of the heap
([garbage.md](garbage.md)), and the SDK fails a hook that forces one.

## What it does not save

The refresh took 4.4 s to publish, and was on all four nodes after 5.2 s and 6.4 s. The publisher copies, hashes and
writes the whole image, and each node builds a whole second image beside the first. It saves the links and the cold
start, not memory or disk. There is no patch backwards, so a rollback moves everything.
