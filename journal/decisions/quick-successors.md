# A successor is not compressed twice over

**Problem.** `reprice-800` [lost 21.7%](../measurements/full-size-copies-0.4.md), mostly to former prices: its two-core publisher took 15 s. Four nodes of two cores each, beside other work, showed the same: 16.8 s.

A release's path is sealing, the patch, and then the slower of the two stored copies. For the Go checkout those took 2.8, 0.7 and 3.5 CPU-s, by profiles, and **LZ4 was 2.4 of the first and 2.5 of the last.**
The second node cannot begin before the snapshot has its name, which covers the compressed bytes.

**The limit.** The publisher must read and hash the memory (0.4 CPU-s) and find the deltas (0.7), and each node must then check, encrypt and write a copy (1.2). That is 2.3 CPU-s in a row, or 1.2 s on two idle cores.

## The wrong guess: that 1% of the data is 1% of the chunks

We first had both nodes take the compressed chunks of the base's file wherever the contents were the same. **The reprice gained nothing:** it took 18.9 s, and sealing still compressed for 2.6 CPU-s.
A reprice in the lab is a fresh start, and its heap lies elsewhere even in Go. Of 9,850 chunks 212 were in the base, and of Node.js's 13,578, 2,557. Even in place, 1% of 2 KB records touches 27% of the chunks.

## What was kept

| | Rule | It serves |
|---|---|---|
| **The donor** (0b2fbaf9) | A chunk that the base has compressed takes that payload from the base's stored or cached file, if the base has 128 MiB of them | refresh hooks, small edits, a server's unchanged files |
| **Plain memory** (ae290572, 2f6b2f3c) | Other memory is sealed uncompressed if, by 128 samples, there is over 128 MiB of it for each worker, it would shrink by less than half, and its deltas are under a quarter of that | fresh starts on few or busy cores |

The format has always had uncompressed chunks. Both copies are whole, and neither depends on the base.

**Damage does not pass on.** The publisher takes a payload only if it unpacks to the very bytes that it is sealing, and the second node only if it has the hash in the new seal. A bad file is condemned, and so repaired.
Reading may take half of what compressing has been seen to take, and 0.5 s more in all. Past that a slow or hung disk is left alone, and the chunks are compressed as before.

**What plain memory costs.** The checkout's revision takes about 650 MB of each disk and disk cache in place of 455, and another heap up to twice as much. It stays so until a release is made on more cores, or with new data.
A node without the base is sent those bytes too. That was mostly so already, since an image that was made from a patch has no payloads to pass on; but a holder that sends from its file now sends more.
The lab's wire share fell from 2.6 to 1.7% only because its denominator grew. And the same contents can now have two names, by how busy their publisher was.

## Each alone

The checkouts' real memory, before and after a 1% reprice, through two depots in one process on two cores, with the base's file out of the page cache. "In place" is the Go heap with 1% of its 2 KB blocks overwritten, which stands for a refresh.
Three runs in turn with 7b34c59b. Other work shared the cores, so these are CPU-seconds.

| | | Until the patch is offered | The first copy, and the patch back | The second copy |
|---|---|---|---|---|
| Go, a fresh start | before | 3.4, 2.8, 3.2 | 1.3, 1.1, 1.3 | 3.6, 3.3, 3.4 |
| | the donor alone, two runs out of turn | 3.7, 3.2 | 1.6, 1.2 | 3.9, 2.9 |
| | **plain** | 1.1, 0.9, 0.9 | 1.7, 1.3, 1.5 | 1.2, 1.2, 1.3 |
| Node.js, a fresh start | before | 5.2, 5.0, 6.0 | 2.3, 2.2, 2.8 | 4.3, 4.9, 6.1 |
| | **plain** | 2.1, 1.9, 2.2 | 2.4, 2.4, 2.7 | 1.8, 2.1, 2.0 |
| Go, in place | before | 2.5, 2.6, 3.0 | 1.1, 1.0, 1.0 | 3.2, 3.6, 3.5 |
| | **the donor** | 1.7, 1.5, 1.7 | 1.0, 0.9, 1.2 | 2.3, 2.3, 3.4 |

So the path of a fresh start fell from 6.5 to 2.5 CPU-s in Go, which is near the limit, and from 10.5 to 4.6 in Node.js. The donor takes it from 6.1 to 4.3, with the same snapshot as without it.
**By the clock its second copy gained nothing** (2.5, 2.0, 3.0 s against 2.2, 2.8, 2.4); we infer that it waits for the disk. No real refresh hook was timed.

## Under load

`reprice-16` cut to two sites of two nodes, each held to two cores, at 4,500 requests a second, which is `reprice-800`'s rate for a node. 1% of the data changes at the peak, 18 s before the end.
Other work ran on the same machine, so each row gives the share of the ten cores that were busy. **These are single runs, and not strictly in turn.** All were valid, and kept every promise.

| Runtime, seed | | Published; in force, s | Lost, % | Cores busy, % |
|---|---|---|---|---|
| Go, 3 | 7b34c59b | 7.4; 9.4 | 0 | 62 |
| | 01ac1316 | **3.9; 6.6** | 0 | 62 |
| Go, 4 | 2f6b2f3c | 4.0; 6.7 | 0 | 62 |
| Node.js, 3 | 7b34c59b | 13.7; over 18 | 21.4 | 83 |
| | 01ac1316 | **6.2; 11.8** | **4.6** | 79 |
| Go, 1, beside the whole suite | 7b34c59b | 16.8; over 18 | 16.6 | 90 |
| Go, 2, likewise | the donor alone | 18.9; over 18 | 13.6 | 87 |
| Node.js, 1, likewise | 7b34c59b | 19.9; over 18 | 38.6 | 92 |

**Node.js still misses both musts.** It sold no former prices, and nearly all of its loss was refusals; we did not trace how many of those the release caused. One more run of 7b34c59b ran out of time.
With both nodes of a pair and the generator on two crowded cores, 01ac1316 took 11.7 s to publish in Go and lost 22%. Java was not run.

## Not built

- **The second copy over the wire,** racing the patch. By the profiles it would take a fifth off the path, since the publisher then has all the work, and would send the whole image to another site.
- **A quicker LZ4.** We know of no Go library that has one, and [S2](chunks.md) is only half as fast again.
- **Shedding the publisher's buyers.** Its gateway took 22 to 26% of its CPU time in the profiles, which bounds the gain unless its instances go too. It was not tried.

## What stands in the way

A heap that shrinks by more than half is still compressed on both nodes after a fresh start, and so is wholly new data on the publisher.
Node.js's path is now mostly deltas, both ways. And after the publish every node must still build the image, and replace its clones.
