# Lazy forks of servers

**Problem.** With a tenth of the heap in use, a lazy fork of a Go function loses a fifth of what a full one does ([working-set](working-set.md)). For servers it lost three quarters.

**Roofline.** No clone can serve before the chunks that it reads have come. They are a quarter of the image in both checkouts, as the next table shows, where they are a sixth in Go.
With 0.2 s to decide and connect, and a copy of 2.5 s, that is 0.8 s against 3: **0.27 at best,** on idle cores and with the set known from the first moment.

## What a lazy clone waits for

One clone of each checkout, from a container image, was fed only what it faulted on, over 2,500 requests for one show. Two shows each; chunks of 64 KiB:

| | The image | To start and answer the sample | The show's data | The collector | The set as it was learnt |
|---|---|---|---|---|---|
| Node.js | 13,500 | 710 | 2,950, 2,900 | 1,840 more, all in one request | 11,300 |
| Java | 15,900 | 870 | 3,500, 2,500 | none | 7,000 and growing |

- **The restore is not it.** With the deploy's hot chunks a start makes 0 to 11 faults.
- **V8's scavenger reads the head of every 256 KB block of the old heap,** at about the 130th request. That is 10 MB of pages in 170 MB of chunks. A lazy clone would stop there for
  2,650 faults in a row.
- **The set was learnt badly.** A show's strings lie together, in 800 chunks, but the collectors have moved its small objects all over the heap, into one chunk in five. Four touches
  made the learner take a block of 32, so it took nearly all. Node.js's clones then started 0.3 s before the image was whole.
- **A wanted chunk brought up to three unwanted ones,** since chunks are asked for in runs of four.
- **Clones started 100 ms before their set was due,** and take 300 to 800 ms.
- **On full cores, the faults on chunks that have come.** On machines clones were ready after 0.9 to 2 s, and the fleet reached its rate only after 4.5 s. We took the cause to be that each first touch goes through the node.

## What was changed

**Lone pages are gathered.** The deploy's last trial clone faults page by page during its samples. Where it touched at most four pages of a chunk, the snapshot gets second copies of
them, side by side at its end. A lazy or traced clone is given those as its own before it runs, which to the pager is as if it had written to them. The layout of the heap is unchanged, so whole
clones and earlier nodes ignore them. It knows nothing of V8.

| Node.js | Hot chunks | Then for the show, and the collector | All |
|---|---|---|---|
| before | 710 | 4,820, 4,750 | 5,500 |
| the touched pages | 930 | 3,060, 3,210 | 4,070 |
| **and the page before each** | 1,070 | 2,420, 2,560 | **3,560** |

That costs the image 22 MB, or 3%, and a lazy clone as much of its own. Java's has 2 MB. A deploy whose samples call a host sends too few to see a scavenge, and gathers nothing.

**A block joins the set at 12 touches.** From the same traces: the set's size, and the misses of a request, after so many traced requests.

| Touches | Node.js: 60 | 200 | 400 | Java: 60 | 200 | 400 |
|---|---|---|---|---|---|---|
| 4 | 3,900, 4.2 | 6,700, 0.3 | 7,300, 1.1 | 4,300, 2.7 | 6,200, 1.1 | 7,200, 0.1 |
| 8 | 2,700, 4.9 | 3,300, 1.2 | 3,800, 1.7 | 3,200, 5.5 | 4,700, 1.6 | 5,700, 0.6 |
| **12** | 2,700, 4.9 | 3,100, 1.2 | 3,300, 1.8 | 2,500, 8.8 | 4,100, 2.1 | 4,800, 0.8 |
| never | 2,400, 9.9 | 3,000, 1.3 | 3,300, 2.1 | 2,000, 12.5 | 3,200, 3.9 | 3,800, 1.7 |

**Four smaller rules.** A chunk of the set brings along only others of the set. A server's clones start 400 ms ahead. A lazy clone is given the set's chunks every 25 ms as they come, unasked.
A full holder replaces one clone of a server too, to trace another: with standby memory its room is full before a child asks, and nothing was learnt.

**The set's last chunks come by the lazy link if they are late.** In `one-show-32` on machines, in Go, sites with a holder served after 0.5 s, and the other two after 1.7 and 2.5 s. One had 96% of
the image by then, and by its forecast lacked about ten chunks of the set, behind a starved holder.

## Results

`one-show-8` is the scenario cut down to ten cores of a machine whose others were busy: four sites of two nodes, three instances on each, 4,500 requests a second. It leaves less room than the whole one, and
the planner gives a site's second node the image only once the first has it. Lost, in %, from one run each:

| | Node.js | `full-only` | Java | `full-only` |
|---|---|---|---|---|
| Before, seed 101 | 22.5 | 29.5 | 15.9 | 22.4 |
| Gathered pages, 12 touches, lone chunks and early starts; seed 101 | 19.3 | | 14.1 | |
| And the set given as it comes, and its last chunks; seed 102 | 17.0 | 29.2 | 21.9 | 29.7 |

The second row ran beside a benchmark of ours. `one-show-32` on 32 machines of four cores, whose hosts withheld 13 to 18%; the holders differ from run to run, and decide much:

| | Node.js | `full-only` | Java | `full-only` | Go | `full-only` |
|---|---|---|---|---|---|---|
| Before | | | | | 9.6 | 15.4 |
| As the second row | 24.8 | 54.2 | 40.4 | | | |
| As the third | 31.7 | | 37.9 | 41.0 | 10.7 | 27.3 |
| With faults shared too; a new seed, and 20 to 27% withheld | **40.3** | **32.7** | 39.3 | 42.4 | | |

**In that last pair Node.js lost more than `full-only`,** which is [looked into below](#the-last-pair-traced). Its hosts withheld 23% against 20%, which is hardly enough to excuse it. The holders served a third as much in the first 2 s, perhaps since they
traced. The set came only after 2.6 s, and the clones that had started ahead of it took the cores that the copy needed: most images were whole after 5 to 7 s, against 3 to 4. Before these changes Node.js had
hardly any lazy clones, so on starved machines this may be a step back. Next to try: no lazy server on a node whose copy waits for a core, and fewer clones at once.

In Go the sites without a holder now served after 1.0 and 1.4 s.

**A third is missed,** at 0.6 in Node.js and 0.7 in Java on one machine, and on machines at 0.5 to 1.2, 0.9, and 0.4 in Go. Node.js's first lazy clones now serve after 0.9 s, where they took 2.5. What stands in the way:

- **Java's set is as large as its collector has made it:** 2,200 chunks in one run and 5,800 in another, which is 37% of the image.
- **The holders.** On four cores they start six clones at once, while they send and forward. Those were ready after 0.4 to 1.2 s, and the two holders served under 1,000 requests a second meanwhile. So the set is learnt late.
- **Rare far faults.** At 40 to 100 ms each, one in twenty requests halves what an instance serves. In the 31.7% run the fleet stayed at 77% of its load until the image was whole, at 7.7 s. Clones' faults now join the
  set of their peers and children, for that reason.
- **The cores.** Eight starts and a copy leave a node little for requests, and serving slows the copy in turn.

Giving the set unasked has shown no gain in whole runs on machines. By itself, a lazy clone of Node.js whose set was all there took 180, 246 and 238 ms for its start and 300 requests, against 350, 390 and 364.

## The last pair, traced

**The pairs on machines had different holders,** and the fleet's mean hid that. A copy can go no faster than its two holders send.

| Node.js | Withheld from the holders, % | Half of the images whole, s | Half of the sets, s | Answers a second, in the first | Lost, % |
|---|---|---|---|---|---|
| The default, 81023 | 11, 4 | 3.9 | 1.5 | 1,810 | 24.8 |
| The default, 81061 | 35, 15 | 5.8 | 3.0 | 550 | 40.3 |
| The default, 81023 | 53, 57 | 7.8 | 1.6 | 570 | 31.7 |
| `full-only`, 81061 | 3, 1 | 3.7 | | 1,700 | 32.7 |
| `full-only`, 81023 | 18, 60 | 8.3 | | 720 | 54.2 |

So the pair that `full-only` won gave it the best holders of any run, and the pair that it lost by most gave it bad ones. Neither shows the policy. Simulated on the lazy run's own machines and holders, `full-only` loses 33.0% and the default 25.3.
That does not clear the default, since the model is [a third too hopeful about it](../measurements/simulator-0.4.md). **A fair pair needs the same holders, and has not been run.**

**Where the time goes,** from the events, profiles and logs of runs on one machine, most of them on crowded cores:

- **Learning the set, most of all.** The set is 16 to 22% of Node.js's image, yet the first children could serve only with 28 to 62% of it here. A holder's traced clones take 0.25 to 0.5 s to start, and then need about 100 requests
  in Node.js and 260 in Java. Each first touch of a chunk waits twice for a core. On one starved holder they had answered some two dozen requests when the trace's 2 s ran out, with 16 misses for each. Its children then started only
  when 94% of the image had come, which is safe, and gains nothing.
- **Faults outside the set** took 5 to 24 ms there, and 15 to 85 on machines.
- **The pager** took a fifth of a lazy node's own processor time, mostly to map small pages for each clone. A whole clone's huge pages are mapped by the kernel.
- **Rights go to starved nodes.** In the 40.3% run the six nodes with over 40% withheld came to have 29 instances, which answered 6,600 requests in all. `full-only` gave its rights to the nodes that were whole first, and those are the quick ones.
  The lazy fleet had all 160 instances after 3.6 s, and needed until 7.2 s to carry the load.
- **Requests stuck behind a fault are not it:** 98% of that run's loss was refusals, and 1.7% late answers. We did not measure the collector again.

**Tried: give a traced clone the chunks that are already in the set,** so that four clones do not each fault on all of it. It is "process: give a traced clone the chunks that are known to be read", which
"process: leave a traced clone to its own faults again" removed. Its `BenchmarkLearning` has four traced clones sell one show on two crowded cores, in turn:

| | Faults before | With it | Ms to learn, before | With it |
|---|---|---|---|---|
| Node.js | 2,800 to 3,300 | 1,100 to 1,400 | 271, 366, 396, 483, 230 | 572, 448, 512, 260, 381 |
| Java | 5,000 to 6,400 | 2,200 to 2,300 | 416, 365, 426 | 507, 401, 557 |

**We had guessed that fewer faults would be quicker. They were not,** perhaps since each clone now has every chunk of the set mapped, and not only those that it reads. The whole runs had `one-show-16` cut down to two sites of three nodes,
three instances on each and 3,000 requests a second, on eight cores. Lost, in %; all were valid and kept every promise:

| | Seed | 7b34c59b | With it | `full-only` | Other work on those cores |
|---|---|---|---|---|---|
| Node.js | 84101, eight nodes on ten cores | 44.4, 76.0 | 69.2 | | much |
| | 84111 | 54.2 | 51.3 | 72.2 | much |
| | 84112 | 26.9 | 19.0 | 34.4 | only beside `full-only` |
| | 84113 | 15.7 | 13.1 | 22.4 | none |
| | 84114 | | 22.4 | | none |
| Java | 84121 | 8.7 | 17.2 | 22.2 | none |
| | 84122 | cut short; 12.0 after 2 s | 19.7; 14.1 after 2 s | | none |

Node.js gained in each pair, but by less than its runs differ. Java lost, though there the planner also copied to four nodes at once, against three. With no gain by itself, it was not kept.
**The default beat `full-only` in all four comparisons, at 0.7 to 0.8 of its loss in Node.js and 0.4 in Java. A third is still missed.**

What is left to try is tracing with no faults, from the page table as for Go. A server's shared pages are registered for minor faults so that a freed one does not get its old bytes back, and that would need another guard.

## Not built

- **Serving on a whole node the request that needs the cold rest.** Nobody knows that of a request until its handler has begun, and then it may be run again only if it is `idempotent`. Nor is that the loss:
  late answers were 0.1 to 1% of what was lost in every run, and the rest were refusals for want of instances. The whole nodes are the ones that are swamped.
- **Gathering the start's own pages** would save some 400 chunks of 3,500, and give every whole clone faults that it does not have now.
- **Faults and sets of single pages.** The sparse half of a set uses a page or two of each chunk, so this is what is left to gain: a set of about 12%. It needs a proof for each page.
