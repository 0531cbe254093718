# A reprice waits for new memory

**Problem.** In `shop-32` on machines new prices took 10.1 s to publish and 17.6 s to be in force, which cost 0.78% of all buyers. On one warm machine they take 2 and 4.4 s.

**The cause** was found with a log line at each step, for one Node.js function of 500 MB on eight machines. A virtual machine hands free pages back to its host, and gets new ones at 210 to 250 MB/s,
however many cores ask. On a machine of that kind `dd` wrote 500 MB at 1,600 MB/s past the page cache, and at 213 MB/s through it. So the limit is the new memory on the path, and not the disk or the cores.
We had guessed at the compression and the deltas, which took under a second together.

| Seconds; one run each, on different machines | Before | Now | New memory, before |
|---|---|---|---|
| Seal | 0.7 | 1.2 | the compressed chunks |
| The first stored copy | 2.1 | 1.1 | 468 MB of page cache |
| Send the patch | 0.7 | 1.0 | |
| The second stored copy | 2.6 | 1.0 | 468 MB of page cache |
| **Published after** | **6.4** | **4.6** | |
| Each node makes the image | 1.9 to 3.5 | 2.8 to 4.5 | the image |
| **In force after** | **9.6** | **9.2** | |

## What changed

- **A copy that travels as a patch leaves the page cache as it reaches the disk,** so the same pages serve again. Other copies stay cached, since they are about to be read, and on a slow disk that would cost seconds.
  `O_DIRECT` would need aligned chunks, and so a new format or a second buffer.
- The nodes that store it make their images from the patch, and do not read the copy back. A base that is borrowed from the disk is read without caching it.
- **The second copy goes to a node that has the base in memory,** if one of eight that are asked does. In the shop the stored base is often evicted, and loading it takes 2.5 s of new memory.
  That gain is reasoned, and was not measured by itself.

## What stands in the way of 3 s

Every node still needs a new image's worth of memory, and learns of that only at the commit. It could touch it during the warm-up if deploys were announced, and the publisher could load an evicted base then.
Neither is built: both hold memory for as long as a warm-up lasts, beside the warm-up's own. [Both were built later](notice-of-a-release.md).
