# Images on the nodes' disks

## The problem

`five-sales-16 --standby on` has five functions, and standby memory for one image a node. Its functions lost 6 to 20%.
The events of one run, on twenty cores shared with other work, showed where:

1. Eleven or twelve copies crossed the network in each sale, and all of them ran at once.
2. Half went into fresh memory, because an instance had pinned the node's one image. They took about 4 s, where overwriting took 1.2 to 2.3.
3. Once cores were short, functions that were not on sale seemed to need more instances, and ordered copies too.

Later runs showed two more:

4. Ties for a function's last instance went to each site's first node, which so came to run all five. Every sale began with half a node.
5. Between sales, planners ordered standby copies in place of images that demand had just asked for. The nodes threw them away at once.

## The roofline

Four holders carry such a sale for 0.8 s. A surge shows after 0.1 s. The image is about 350 MB packed, which is 0.35 s from a disk of
1,000 MB/s and 0.56 s on a link. Loads took 0.34 to 0.54 s on a quiet machine, and copies 0.6 to 0.95.

## A load's CPU

`BenchmarkCache`: 600 MB, on a Xeon virtual machine shared with other work. CPU seconds; repeats differ by a fifth.

| | Over an old image | Into fresh memory |
|---|---|---|
| Decrypted, then hashed, as a stored copy is | 0.63, 0.69 | 0.90 |
| **Only decrypted** | 0.48 | 0.76; 0.84 to 0.90 with three at once |
| and pages made by plain stores | | 0.96 |
| and small pages made 2 MiB at a time | | 0.93 |
| **and huge pages made as chunks come** | | 0.69; 0.84 to 0.86 with three at once |

A copy between nodes took 1.3 to 1.9. AES-GCM under the copy's own key already proves that a chunk is the one that was verified before it
was written, so the hash adds nothing against rot or against another file's bytes. We had hoped that huge pages would make fresh memory
cheap. They cost the same, and take longer: 0.32 to 0.36 s against 0.21 to 0.27. That is still quicker than the disk, and clones map them
ten times as fast ([touched-memory.md](touched-memory.md)), so we kept them. From a cold disk a load took 0.33 s and 0.68 CPU seconds, with the hash.

Decrypting is now the largest part, 0.18. No other cipher was tried.

## Options

| | |
|---|---|
| Report a cached copy as a stored one | Rejected on paper. Such a node loads the image for any request of its own, so every node would load every function |
| **A node loads when its planner says so, and heat predicts how long that takes** | Chosen |
| Always read the disk and ask peers at once | Rejected on paper: a byte from a peer costs three times the CPU |
| **Ask peers once the disk has been slow for 0.1 s, or a chunk is bad** | Chosen. Only time spent in the disk counts, since peers are no help to a load that lacks CPU. Where heat expects the network to be quicker, both start at once |
| A site's first copy on a disk outranks all others | Built first. In a simulated `shop-16` the disks then held none of the seven images that had to move. It now counts as much as one more node, and they held one of six; in `shop-32`, 29 of 61 against 21 of 43. That is no clear gain |

Disks can hold more than memory, and a quarter of a site at a time would need over four minutes for `shop-32`. So nodes with idle cores and
a fast link all fill at once. That fleet comes to rest after 100 to 115 s in the simulator, and after 60 s with no cache.

## Five sales

One 32-vCPU EPYC, before 66a3f19a. Lost, in per cent. Each row is one run. All have the cheaper copies and the [waves](waves.md), and the fixes of 4 and 5.

| | Seed | rock | derby | ballet | opera | comedy | p99, ms | Nodes' CPU, s |
|---|---|---|---|---|---|---|---|---|
| With the cache, first run on a new machine | 101 | 0.74 | 0 | 0 | 0.01 | 0.01 | 23 to 185 | 255 |
| With the cache | 102 | 0 | 0 | 0.00 | 0.05 | 0.02 | 16 to 49 | 201 |
| With the cache, on a crowded host | 104 | 0.00 | 0.35 | 0.14 | 0.10 | 0.90 | 116 to 194 | 231 |
| `disk_cache_mb: 0` | 101 | 0 | 0 | 0 | 0 | 0 | 44 to 135 | 267 |

**So the cache is not what saved this scenario,** as we had expected it to be. It had all the images in place in half the time, but lost more. Two of our guesses were wrong:

- That a load slows nothing else. Eight loads and four copies began together, outside the waves. Loads now go first, and keep to them.
- That a fault from the disk takes 0.4 ms. In the first row, loads took 1.7 to 1.9 s, probably for memory that the virtual machine had never touched,
  and their lazy clones started all the same. A fault's time now follows the load's own pace.

With both fixes, at 991b1a0d, on the same kind of machine and with new seeds. The two were not timed apart at this size.

| Seed | rock | The other four | p99, ms | Nodes' CPU, s |
|---|---|---|---|---|
| 111, the first run on a new machine, whose host was crowded | 0.30 | 0 | 23 to 182 | 241 |
| 112 | 0 | 0 | 19 to 62 | 206 |
| 113 | 0 | 0 | 16 to 22 | 191 |
| 114 | 0 | 0 | 25 to 35 | 207 |

A new machine's first sale is still the weak one: three of its loads took 0.9 to 1.2 s.

**Where cores are short, the cache does pay.** We cut the scenario's heaps, traffic, links and disks to a third, and tripled its service time.
Twelve cores of a Xeon whose others were overloaded; one run each, so only the last two rows, which have the same build, compare well.

| | Best and worst function, lost % | Other work on those cores, CPU s |
|---|---|---|
| The cache as first built, 536bd6b9 | 0, 1.68 | 0 |
| With cheaper loads and the fix of 5, 87ead01c | 0.02, 0.52 | 4 |
| With lazy loads, waves and the fix of 4, 66a3f19a | 0.09, 1.08 | 11 |
| With a fault's time from the load's pace | 0.14, 2.04 | 32 |
| The same with no cache | 4.2, 11.7 | 45 |

We cannot tell whether the rise after the second row comes from those changes or from the other work.

## The shop

`shop-32` in the simulator, one seed, with its calls replaced by direct traffic and with no events. It lost 0.06% with the cache and 0.12%
without. Copies over the network during the sale fell from 49 to 27. Before standby copies stopped for a spike, 22 of those also began
in mid-sale. No real shop has run.
