# A request beside nginx: the second processor was the cost

**Problem.** With kept connections and receipts, a server's request cost a node 2.0 times what it cost nginx at 1,100 a second, and 3.0 times back to back. A hop added 264 µs there.
A refusal cost 5.4 times nginx's.

```
go test ./test/cost -run - -bench 'BesideNginx|Refusal' -benchtime 1x -count 3
go test ./test/web -run - -bench BesideHAProxy -benchtime 1x
```

All figures are µs of CPU on a shared 32-vCPU EPYC, whose other cores were busy. A node's include its planning. Only figures of one run are compared, since the same program varied by a quarter.

## The least

| System calls for a server's request | nginx, and the least | Before | Now |
|---|---|---|---|
| Reads that bring something, and writes | 4 | 4 | 4 |
| Waits | 2 | 2 | 2 |
| A look at the client's socket, so that an idle connection needs no buffer | | 1 | |
| Go's try at a read before each wait, and its try at the poller | | 4 | 4 |
| A look at the server's connection before the write, for [receipts](receipts.md) | | 1 | 1 |

A hop adds a write, a read and a wait at each end, which is what nginx needs for a whole request, and Go's tries. Go forgets that a socket is ready whenever a read begins,
so to skip its try could miss a request. Each is about 1% of the cost. The look now reads into a pooled buffer, which it keeps only if something has come; that gain is below the noise.

`path_test.go` bounds the allocations of a request, a refusal, a call and a hop, and the hop's reads and writes.

## Processors

On ten cores, back to back on eight connections, one run each:

| | nginx | Node | What a hop adds | Requests a second |
|---|---|---|---|---|
| c03f4e22, with a connection for each request | 55 | 365 | 250 | 3,920 |
| Before | 65 | 197 | 264 | 7,538 |
| The same with `GOMAXPROCS=1` | 65 | 96 | 102 | 7,899 |
| The first two changes below | 61 | 157 | 187 | 6,888 |
| **All three** (95289805) | 57 | 104 | 94 | 7,934 |
| With the rest of this page | 55 | 90 | 82 | 8,814 |

With a second processor, Go wakes a thread for nearly every goroutine that becomes ready. That doubled the load, and [the governor](request-path.md) took the doubled load for the need.

1. One processor is kept until it has been full twice running. One collection used to be enough to lose it.
2. It is tried again under a load of 1.7 cores. If it fills at once, the next try waits twice as long, up to 6.4 s. So a load that does need more has one processor under 2% of the time.
3. [A machine was crowded](crowded-nodes.md) if under half its cores were idle, which a node's own spinning threads brought about. It then took seven processors for 0.75 of a core's work.
   Now it is crowded if the node's threads wait for a core for longer than they run, which is what that rule was for.

On two cores, which the client and the server share, three runs each:

| | nginx | Server | With a hop | Go function | With a hop |
|---|---|---|---|---|---|
| 1,100 a second | 89, 102, 109 | 215, 206, 202 | 309, 313, 335 | 185, 192, 173 | 368, 342, 319 |
| Back to back | 44, 41, 44 | 77, 59, 68 | 147, 179, 148 | 54, 59, 67 | 164, 146, 154 |
| c03f4e22, back to back | 44, 57, 55 | 246, 258, 240 | 354, 346, 377 | | |

So a request costs 2.0 times nginx's when paced, which is on the target of 2, and 1.6 times back to back. A hop adds 80, where 70 was the target.
When paced, about 42% is in system calls, 6% in Go's monitor thread and 7% in planning and metering. The rest is flat, with nothing over 2%.

## Refusals

[No load had got its refusals at once](crowds.md#refusals). A function's only holder took the table's mention of itself for a peer that it had yet to reach, and so parked every buyer until
the deadline (78b81b95). With a new buyer for each request on 500 connections, it refused 1,900 a second at 167 µs. Now:

| | nginx, one thread | New buyers | 5,000 buyers in turn |
|---|---|---|---|
| Two cores, shared with wrk | 13, 13, 12 | 27, 27, 30, at 41,000 a second | 28, 25, 28 |
| The same with `GOMAXPROCS=1`, under a profiler | 20 | 28 | 65 |
| Ten cores | 13 | 40, at 121,000 a second | 47 |

**That misses 1.5 times.** A flood fills a processor, and so pays for several. Each refusal also takes the pool's lock and the router's twice. A client that is over its share
is held back on purpose, and tried up to three times.

**78b81b95 was then [taken back](fewer-hops.md#left-as-it-is), so that table is not today's.** On two cores of a busy machine, nginx then took 15, 17 and 15 µs, new buyers 106, 128 and 128
at 1,900 a second, and 5,000 buyers 72, 75 and 70. A function with several holders was not measured.

## Large bodies, streams and gRPC

Times HAProxy's CPU for the same request, on two cores, as the median of three. The server is in Go, and so gets a connection for each request in HTTP/1, where HAProxy keeps its own.

| | Before | After e61cd7d1 |
|---|---|---|
| An upload of 4 MB in HTTP/1.1, and in HTTP/2 | 3.6, 1.7 | 0.94, 0.66 |
| An answer of 200 KB | 6.1 and 7.1 | 4.3 and 4.6 |
| A download of 4 MB in HTTP/1.1, in HTTP/2, and from an h2c server | 1.8 to 2.7, 2.0, 2.0 | not measured |
| An upload of 4 MB to an h2c server | 2.0 | not measured |
| 100 events a millisecond apart, in HTTP/1.1 and in HTTP/2 | 2.8, 2.3 | unchanged |
| gRPC: one message, and 100 | 2.4, 1.7 | unchanged |

Every upload went in pieces of 4 KiB, since it waited by filling the exchange's own buffer. A piece is now topped up with whatever has arrived, by reads that never wait. So a client that stalls still holds no large buffer.
A large answer took two new buffers, which are now pooled. What is left of its gap is mostly the connection, and the monitor thread that connecting wakes.

## Browsers

A quarter of `hard/browsers-16`, with `--standby on`: four nodes, 3,000 requests a second, a quota of 24 and a heap of 150 MB. They shared ten cores with the generator, which took more than the nodes.

| Lost, % (the cores' busy share) | Go | Go, before this page | Node.js, `--concurrency default` |
|---|---|---|---|
| Seed 11; other work had two of the cores in the first run | 1.1 (74%) | | 0.004 (74%) |
| Seed 12, beside other work on all cores | 14.3 (90%), invalid | 15.6 (89%) | 51 (93%) |
| Seed 13, likewise | 1.5 (82%) | 18.7 (91%) | |

In the first run nearly all that was lost was answered late, at the busiest node.

## A hop and a large answer, again

**Joined writes** were built (e0ba2857) and removed ("mesh: write at once again"). On one processor, a call or a reply whose link carried others yielded once before it wrote. With more processors that would wake a thread.
It helps only where many requests go to one peer at once, as here and seldom in a large fleet.
From wrk on eight connections, in turns of a second on two cores:

| Medians | Node | With a hop | With a hop and joined writes |
|---|---|---|---|
| Go with `GOMAXPROCS=1`, six turns | 45, 53 | 107 | 95 |
| Go as shipped, eight turns | 52, 52 | 143 | 137 |
| Node.js as shipped, ten turns | 88, 82 | 167 | 168 |

On two cores that the client and the instance share, the nodes count as [crowded](crowded-nodes.md) and take both. Waking and parking threads is then a quarter of their time.
There the benchmark's hop to Node.js added 92, 115 and 148 with joined writes, and 157, 160 and 96 without. On ten cores of a busy machine it added 86, 95 and 170, and 98, 95 and 82.
**So a hop still misses 70.** Only when held to one processor did it add about 60.

**A connection for each request** (b4847d1a) woke the monitor thread by its `connect`, its `close`, and any read into over 64 KiB. The first and last are now raw, and
the socket is shut at once and closed in a batch. An answer of 200 KB took 364, 385 and 266, against 460, 510 and 350. That is 2.4 to 2.7 times HAProxy's, from 2.8 to 3.2 in the same runs.
Over a quarter of what is left is the connection itself.

## Tried or weighed, and not built

- **Huge pages for the heap,** set from outside on a running node: 12% dearer than its twin before, and 6% cheaper after, in one noisy pair. The heap's 49 MB were then all resident, and to collapse them stalls the process just as load comes.
- **Profile-guided builds** were not tried. Each of the two programs would compile all its dependencies again, in every build and test.
