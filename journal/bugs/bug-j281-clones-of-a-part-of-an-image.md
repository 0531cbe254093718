# J281: orphans kept starting clones of a part of an image

**How it showed.** With both holders cut off, buyers got 429 and 502 for 40 s, and not 503 `snapshot_unreachable`. Seen once.

**Cause,** by reading. A node that gave up its image was ordered another, and took the same part from an orphan that had not yet given up. Its lazy clones became ready and
were killed 3 s later. While any instance is ready, no node looks for a stored copy, and only that search gives 503.

**Fix.** A node whose fetch found no holder starts no lazy clone of that snapshot until it has had it whole, or has a stored copy. So each node's clones die at most once.

**Test.** `TestNoCloneStartsOnAPartOfAnImageThatWasLostBefore`, on real depots. The first case was not reproduced on a cluster.

**Cost.** When a holder returns, those nodes serve only once their copy is whole. They may still pass the part round meanwhile, which is also how they find the holder.

**Second reading.** Run once on a cluster, with over 200 lazy clones and both holders killed: after the clones' death all 486 buyers got `snapshot_unreachable`.
When the holders returned, a `scale` that asked for lazy forks on those nodes was ready in 1.3 s, with full ones. Nothing was found.
