# Sizing by processor time

**Problem.** Demand was a rate times a service time, and the service time held every wait. On full cores more instances made requests longer, which
read as more demand. On three cores an Express shop started its whole quota and lost 93%, where a plain process lost nothing. Servers with 8 lanes gave
next to no timely answer once their load passed what the cores could serve. Requests that only wait were counted as work too: `payments-16` in Go ran all 96 instances.

**Roofline.** Good answers cannot pass the cores over a request's processor time. For the 7 to 8 ms handler below that is about 400 a second on three cores.

## The signal

| Option | |
|---|---|
| Each thread's wait for a core (`schedstat`) | Not built. It takes a file for each thread, counts compilers' waits, and misses a request that waits for a starved node or database |
| Pressure stall information | Not built. It is the whole machine's, whatever a node's affinity, and cgroups version 1 have none |
| No start while no core is idle | Not built. A function that only waits could not grow beside another program's load |
| **Instances' processor time, and the idle time of the node's own cores** | Two reads a process and one of `/proc/stat`, ten times a second under load |

## The rules

- **All that runs on the cores is taken to grow alike** (`plan/site/cores.go`). If half are idle, a function may double. It may always grow into 30% of them.
- **A request's share of a server** is the largest of its processor time, its lane's time, and the pace that the server has shown when crowded (`plan/pool/work.go`).
- **Requests inside a full instance count as its queue,** so the excess is refused at the door.
- A new instance is sent few requests until it has answered, and a running peer is preferred to a slow start. A replica that starts under load has a tenth of the usual weight.

## Results

Four nodes on three cores of a 32-vCPU Xeon whose other cores had a load of 35 to 150. The same cores were up to a quarter slower at some times than at others. Each figure is one run.

A handler that computes, a deadline of 250 ms and a quota of 32. Good answers a second, in the last four of twelve seconds:

| Runtime, lanes | Before, offered 1,000 | The limit alone, 1,000 | All rules, 700 to 800 | A quota of 3, offered 420 |
|---|---|---|---|---|
| Go, 1 | 323 | 316 | 372 | 383 |
| Go, 8 | | | 337, 378, and **259** | 322 |
| Node.js replicas, 1 | 330 | 343 | 393 | 395 |
| Node.js replicas, 8 | 0 | 235 | 379, 387 | 396 |
| Java replicas, 1 | | 279 | 295, 308 | 323 |
| Java replicas, 8 | 0 | 193 | 369, 328 | 333 |

So with one lane little was wrong but the 30 starts. With eight, the limit on instances gave about half, and the rest came mostly from adding the wait inside an instance to the wait for it.
The run of 259 started 30 instances, probably after a stall; its trace was lost. Instances that only take turns are now thinned out, which has a test and no real run.

The Express shop, from 10 to 220 orders a second. Lost is no answer in 250 ms, though its manifest leaves the deadline at 1 s. Runs in a row were made at about the same time.

| Lost, % | Scaling, replicas | Scaling, clones | A quota of 1 | Two started beforehand |
|---|---|---|---|---|
| Before | 93 | | 0 | 0 |
| Idle cores divided between the nodes | 88, 90 | | | |
| All grows alike | 85, 0, 1.2, 21 | 0.1 | | |
| A marginal start only when behind | 0, 0, 0.4 | 0.1 | | |
| the same, a minute later | 16, 62 | | 42 | |
| Nearly all rules, on slower cores | 26 to 43, seven runs | 29 | 25 to 67, four runs | 1.6, 7.5 |
| All rules | 18, 19; neither started an instance | | 9.4 | 0.5 |
| the same, a minute later | 40, 44 | 27 | 70 | |

**That misses** the target of a point more than the best fixed count, whenever one instance cannot carry the sale. An order costs about 7 ms until its code is compiled, so a second
instance comes late and cold, to cores that are nearly full. Only starting it beforehand avoids that. Shedding a standing queue sooner would score better here.
It was not built, since it refuses requests that would meet their own deadline.

On a 32-vCPU EPYC with standby, one run each: `onsale-16` in Go lost nothing at a cost of 1.35, and `payments-16` nothing at 1.37, from 3.0.
On a test's clock, 500 open long polls start 2 instances; real nodes had started 20 to 31.

## The node's own share

With cgroups version 1 and autogroup, a session weighs as much as one server's group, and a bench's 16 nodes were in one session. `onsale-16` in Node.js on that EPYC, one run each:

| | Without | With |
|---|---|---|
| A group for each node, of four instances' weight (caca680f, removed in 3b488488); a heap of 200 MB | 25.3% | 74%, and invalid: the generator fell a second behind |
| **A session for each node of a bench, and a favoured generator** | 13.9% | 4.0% |

The second pair had a crowded host, with 25 and 56 s of waits for its processors. It changes the test bed and not the product, so older commits' runs lack it.
In all four the whole quota ran, so the limit on instances was not what lost.

## Wrong guesses

- **That a function could have the idle cores.** Its requests also cost nodes, another function and a database about as much again.
- **That the highest recent reading would do for replicas.** One quiet moment started a third, and a sale that had recovered lost a fifth.
- **That a server is sized rightly once its requests stop slowing each other.** It was then scaled in, and slowed again. The crowded pace is now remembered.
- No cores to spare was first written as 0, which also meant unknown, and so no limit.

## A rare miss on modelled cores

`TestTwiceTheLoadThatTheCoresCanServeCostsFewAnswers` failed once with replicas, under the race detector on a loaded machine: 253 good answers a second, where it wants 255.
507 further runs did not reproduce it. The cause was [a tie in the modelled machine](../bugs/bug-tests-that-a-tie-or-a-stall-failed.md).
