# Cheap refusals: refuse on evidence, and let the verdict stand

**Problem.** A refusal cost a node 5 to 9 times what it costs nginx, where 1.5 was the target. A function's only holder kept each request until its deadline.
[To refuse on its estimate](fewer-hops.md#left-as-it-is) had lost buyers beside stalled clients, whose flood makes that estimate too gloomy.

```
go test ./test/cost -run - -bench Refusal -benchtime 1x
```

Figures are µs of CPU for a request, from wrk on 500 connections. They are from two cores of a busy 32-vCPU EPYC, on which one program varied by a third from second to second.

## The limit

| With one core for the server and one for wrk | Two runs |
|---|---|
| nginx | 10.1, 13.3 |
| Go, a goroutine for each connection, which reads and writes fixed bytes | 9.6, 11.1 |
| Go, one loop around epoll, likewise | 9.8, 8.2 |

So Go's scheduler is no obstacle, and the target leaves about 5 µs for parsing, deciding, counting and logging. A node took 17 for those, with no function over 4%.

## What was built

1. **Evidence** (40bfc1e7). An only holder queues on its gloomy estimate, as before, until a request has really waited in vain. From then until a lane is found free, it refuses
   at once. So a node that loses nobody by queueing refuses nobody, and `TestStalledClientsCostANodeLittleMemoryAndNoBuyer` is unchanged.
2. **The door** (2b981fe4). After eight refusals in quick succession under lasting load, the router's verdict stands for 1 ms. The gateway then refuses a whole request
   before it asks who sent it, encodes it, or takes the pool's or the router's lock. Calls, bound buyers, waiting rooms and rate limits go the long way.
   One refusal must not shut it: in a fleet that follows from a random draw of peers, and the next buyer's draw may be luckier.

Each line has those above it. The programs ran side by side, and took turns of a second. These are medians of five or eight turns, as multiples of nginx's.

| | Times nginx |
|---|---|
| Evidence | 2.5, 2.7 |
| **The door** | 2.2 |
| Deadlines that reach the poller only when they come earlier (739717cd, removed in b4ed9d4a) | 2.1 |

The last is within the noise, and would wake every idle browser once for nothing.

The benchmark, whose two cores wrk shares, old (dec84c24) and new in turn:

| | nginx beside it | New buyers | 5,000 buyers in turn | Answers a second, of 333 |
|---|---|---|---|---|
| Old | 9.1, 11.7, 10.6 | 88, 102, 94 | 55, 55, 50 | 233 to 311 |
| New | 6.9, 12.2, 12.6 | 17.2, 14.8, 17.7 | 15.5, 18.7, 18.9 | 279 to 309 |

For new buyers that is 2.5, 1.2 and 1.4 times nginx in the same run, and 1.55 times the median of its six. **So the target is touched, and not safely met.**
On ten cores, in one run, a node refused 184,000 a second at 21.6 µs, and one thread of nginx 79,000 at 12.1.
With the door, the kernel has 46% of a node's time, the request's header 11%, waiting for the socket and Go's scheduler 14%, and admission 6%.

## In a fleet

Four holders in two sites, one run each. The cost is all nodes', and includes the requests that they serve.

| Old, and new | Two cores | Ten cores | Answers a second on ten, of 1,333 | Hops for a request on ten |
|---|---|---|---|---|
| A flood at one node | 40, 33 | 39, 31 | 1,221, 1,200 | 0.008, 0.010, which is about what the others served |
| At all four | 44, 32 | 41, 25 | 954, 1,159 | 0.004, 0.003 |

A refusal seldom takes a hop first, and did not before: a peer's window closes at its first refusal.

## What failed

Each was a few lines, and was not committed.

- **Handling requests on a few warm stacks,** by coroutines: 30 and 23 against 27 and 24. With 100 connections a refusal cost 18 and with 500 it cost 30, which had pointed to cold stacks.
- **Batching by stage,** so that all that are ready are decided and then all written: 30 against 32. With a further stage for reading it was 34, and with the exchange
  let go before the write 33 and 32. Two runs one after the other had shown a gain of a quarter, which was the machine's.

## Left

- A flood that fills a node's only core holds up its instances' answers, which wait in the poller behind 500 connections. It then served 140 to 230 of 333 a second, and 295 in one run with the door.
  With all four nodes and wrk on two cores they served 190 to 206 of 1,333, before and after.
- In the simulator, which gives the door no saving, `hard/retry-storm-12` loses 48.7, 48.9, 48.5 and 47.4% with it, and 48.6, 48.8, 48.6 and 47.3 without.
  `shop-32`, `onsale-100`, `lost-third-9` and `hard/step-16` lose the same.
- `TestBuyersAreServedWhileBotsHoldASlowPath` had one buyer refused, in one of its four cases, while any eight refusals in a row shut the door. The cause was not found.
  The refusals must now come within 2 ms of each other, and it passed 16 of 16 cases, as dec84c24 did.
- While the door is shut a bot is not held back, and its refusals do not count as over its share. It gains no place by that.
