# Several requests ahead

**Problem.** After its busiest site died, `full/site-lost-800` [lost 5 to 6%](../measurements/full-size-0.4.md). Each surviving instance gave 253 answers a second, which is a hold of 3.95 ms for 3 ms of work.
The sale fits at 3.6 ms. The run's table says that 42% of the cores were idle, so we looked for a slow wake-up.

**The cores were not idle.** That share counts the ramp and the dead site. After the death a node was offered 1,355 requests a second, and each cost 1.2 ms of its two cores, with the lab and the tunnels.
So the mean node was about 80% busy, on machines whose speeds differ 2.5 times. And a queue stood nearly everywhere: the typical request of the whole run took 30 ms. So it is the hold, and not imbalance.

**The limit** is 3.1 ms: the handler's 3, and the answer's write and the next request's read. Five instances on two half-idle cores reach that (3.10 to 3.17).

## Where a hold goes

Two nodes, their instances and a generator shared two EPYC cores, and were offered a little more than the instances could serve. The workers timed each step. These cores are twice as quick as the rented ones,
so two beds have more instances, and two have a handler that computes more, beside a process that stands for the tunnels. In all, 84 to 90% of the cores were busy.

| µs, with 14 instances | One request ahead | Several |
|---|---|---|
| The handler, up to its wait | 397 | 380 |
| Its wait, as asked | 2,557 | 2,564 |
| Woken late | 303 | 231 |
| Until its answer | 79 | 77 |
| Writing that | 25 | 27 |
| Finding and reading the next request | 130 | 82 |
| **Waiting for the node to send one** | **828** | **245** |
| In all | 4,326 | 3,613 |

An instance needs a core once for each request, and gets it within 0.3 ms. The node is kept from one less often, but for many milliseconds, and [one request ahead](next-request.md) covers three.
All of its instances then stand idle together, and so does the other core.

## Options

The variants took turns every 400 ms within one run of 46 s, since separate runs differed by more than they do. Each figure is the mean hold in ms. Two figures are two runs, of which the first had at most four requests ahead, and no rule of halves.

| | 12 instances | 14 | 5, and a neighbour | 8, and a neighbour |
|---|---|---|---|---|
| As it was | 3.88, 3.46 | 4.64, 4.33 | 3.52, 3.37 | 3.57, 3.59 |
| Turns of 1.2 ms for the worker, not 0.4 | 3.85 | 4.21 | 3.46 | 3.53 |
| **Several requests ahead** | **3.42, 3.30** | **3.82, 3.61** | **3.39, 3.30** | **3.50, 3.41** |
| And turns of 0.1 ms | 3.59, 3.40 | 3.46, 3.60 | 3.29, 3.34 | 3.42, 3.45 |
| And turns of 1.2 ms | 3.64, 3.37 | 3.94, 3.53 | 3.28, 3.31 | 3.49, 3.34 |
| And the node never preempts (`SCHED_BATCH`) | 3.48 | 3.99 | 3.34 | 3.55 |
| And turns of 0.4 ms for the node | 3.61 | 3.58 | 3.43 | 3.49 |
| And a niceness of -10 for the worker | 3.34, 3.33 | 3.59, 3.57 | 3.31, 3.34 | 3.38, 3.30 |

No setting of the kernel's scheduler gains more than two runs differ. Each moves a wait between the worker and the node. Niceness also needs a privilege that a node of Go functions does not have,
and would let a function that computes starve the gateway. They were a few lines each, and were not committed.

## The rule

"dispatch: hand a busy Go instance several requests ahead". An instance is handed as many as it should begin within 20 ms, and eight at most. That is the bound that one request had, and one that has waited 40 ms is still taken back.

- Beyond the first, only half of the queue is handed out. The rest goes to whichever instance is quickest.
- Nothing passes a request that has been handed over. So for 5 s after one request has passed another in the queue, it is one ahead, as before.
- The same holds once a request has run for 100 ms. A request's share is checked when it is handed over, so slow ones could pass that check together.

The last was added after `TestOneAddressCannotHideSlowRequestsAmongQuickOnes` had lost 24 of 400 buyers, on crowded cores. A request that was taken back had also been charged its wait, and no longer is.
Neither was [the cause](../bugs/bug-window-wider-than-the-lanes.md), as we found later: the test then passed three times without them, four times with them, and three times with one request ahead.
At the attack's onset, three of the first seven lost about 38 buyers, and none of the last three. [It has lost as many before](../bugs/bug-b6-slow-requests-among-quick-ones.md).

With a mean of 5 ms and a slowest 1% of 50, at 92% of what six instances can serve, three seeds lost 4.8, 1.3 and 4.1% for 2.6, 3.1 and 6.8%, on crowded cores. The slowest 1% took 106 to 128 ms for 122 to 141.

**Servers gain nothing.** A request that is written to a server cannot be taken back. One with several lanes has its next requests anyway.

## On machines

`site-lost-800` at 16%, on 32 machines, lost 0.37% in one run at b921ba2e, where the limit is 0.26%. [It had lost 3.4%](../measurements/shop-32-on-machines-0.4.md). Those were other machines, and other changes lie between, so not all of that is this one's.

## What stands in the way

A request costs about 0.45 ms of these cores, and they never got over 90% busy. A profile gives the guest 24 points, its page faults 4, the rest of the worker 9, the nodes 27 and the lab 14, and each is flat.
Once a node's cores are full, only less of that helps, or fewer instances and buyers there.
