# A crowd of connections: an allowance, and turns for handshakes

**The problem.** Every earlier figure came from plain connections that were opened beforehand. With 400 new browsers a second, each with its own
TLS and HTTP/2 connection and three requests 5 s apart, a node on two cores took 3.5 times the CPU of nginx. Its 96 MiB held about 1,100
such connections, so 6,000 buyers shook hands 15,600 times. Connections were closed with no GOAWAY, and 1 to 2% of orders crossed with that. And a handshake
counted as stalled after 0.4 s, so of 3,000 buyers who came within 2 s from 400 ms away, 418 and 786 were cut off.

## Memory

| Option | Verdict |
|---|---|
| Size the whole budget by the machine | Not built. Stalled requests could then take gigabytes, where a test allows 300 MB. A sale has many connections, and few requests at once. |
| A second flag for connections | Not built. Whoever has set `--client-memory-mb` has bounded a node, and would find that bound gone. |
| **An allowance beside the budget, only by default** | A sixteenth of the machine, or of the control group. It covers only what a connection is charged for itself. The excess counts in the budget as before. |

A browser's idle connection counts as 28 KiB, so a machine of 4 GiB keeps 12,000, and one of 8 GiB 21,000. Descriptors may run out first.

When connections must go:

- In HTTP/2 a GOAWAY names the last request that was taken.
- In HTTP/1 nothing can be said on an idle connection. So near the limit a new connection's first answer has `Connection: close`. Only
  the first: a pool that had to connect again would wait behind the flood that has made the node crowded.
- That alone would let buyers who have left keep their places for ten minutes. So those that have been idle for a minute then go, and a hog's after a second.
- A new connection is not shed in its first 3 s, unless it is a hog's. If such newcomers fill the budget, the node stops accepting.
  To close all idle connections for them was not built, since a flood of silent connections would then cut every pool.

## Processor

Go looks at sockets only when it has nothing to run, or every 10 ms. So a thousand handshakes that are ready keep buyers who are
already in waiting, and a semaphore would not help, since it hands the processor from one handshake to the next. Instead a handshake
first waits in the poller, on an eventfd that it has rung itself. If others then take long, as many may follow as would take as long, up to 20.
So neither side starves. The goroutine that accepts stands in the same queue, which leaves the rest of a storm in the kernel's.

A node on one core had a buyer with 200 requests a second, when h2load opened 4,000 connections at once. The storm took 1.6 to 3.3 s in every row. The machine was busy.

| Who waits for a turn | The buyer's slowest 1%, in ms | Refused, of 799 |
|---|---|---|
| Nobody | 1,558, 1,148, 2,769 | 274, 210, 294 |
| Only the goroutine that accepts | 479, 623, 860, 826, 1,215, 819 | 10, 1, 135, 65, 84, 105 |
| **That, and each hello** | 29, 64, 60 | 0, 0, 0 |

The node's CPU over nginx's in the same run, for the 6,000 buyers. nginx answers by itself, and has no post-quantum key exchange. The machine was shared.

| Each with those above it | Ratio | Handshakes |
|---|---|---|
| HTTP/2's state outside the allowance, by mistake | 3.8 | 15,635 |
| The allowance (a run that a build disturbed) | 2.2 | 6,000 |
| [Our own HTTP/2](one-http2.md) | 1.63 | 6,000 |
| Accepting by raw calls, and watching for hang-ups only in HTTP/1 | 1.55 | 6,000 |
| **Closing in batches** | 1.45, 1.27, 1.39 | 6,000 |
| A turn for each hello | 1.47 | 6,000 |

Raw accepts and batched closes are about one thing. Any ordinary system call wakes Go's monitor thread, which then looks in every 70 µs for as long as a
goroutine runs. It had 9.8% of the profile, then 6.5%, then 2.8%. Whole runs are too noisy to show the last step alone: 573, 625 and 569 ticks before it, and 501, 506 and 605 after.

What is left: handshakes 26%, the scheduler's sleeps and wake-ups 13%, requests with their function's call 16%, reading frames 9%, writing answers 7%, accepting 5%,
collecting 4% and planning 4%. One goroutine accepts, at about 65 µs of a buyer's 1,400. That is enough for twenty cores of buyers, so more were not tried.

## Sessions

Ticket keys follow from the join token and the time, and change every six hours. So nodes agree without a message, and a ticket lasts 24 to 30 hours.
Such keys are never really forgotten. That is why only TLS 1.3 shares them: its tickets cannot open recorded traffic, and those of 1.2 can.

## Refusals

A refusal on a kept connection takes one write, three reads and 5 allocations. But under wrk, with 5,000 clients in turn, a node spent 52 to 71 µs on each, where
saturated nginx spends 7.5. Those were refused for their share, and so were held back or paused first, which costs wake-ups and keeps the node from working in batches.
With a new client for each request, on 500 connections, each was refused only after it had waited for its deadline, at 85 and 84 µs against 9.4 and 8.2. So the
target of 1.5 times nginx is missed. The cost is in admission's waits, and no load that was tried got its refusals at once.

## Wrong guesses

- That a hello comes with its connection, so that it is enough to accept in turns. A client that is busy connects thousands of times first.
- That a connection which is told to close costs nothing more. It lingered as a stalled request for 500 ms, and competed with slow buyers. It now lingers as an idle one.
- That the test of stalled clients would not notice the allowance. After 15,000 clients had left their long headers, the next attack made the node grow by 257 to 266 MB,
  against 189 and 198 before. Their buffers went to a pool, and nothing counted them as garbage. With that put right it is 158 to 166.
- That `poll` says "ready" only for a socket that is. A signal made it return -1, which gave a silent connection ten more seconds.
