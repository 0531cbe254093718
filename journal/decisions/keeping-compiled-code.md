# Clones keep their parent's compiled code

**Problem.** A Java clone compiled for 1.2 s after its start, which took 36% of all cores in a spike, and a Node.js clone threw away 36 optimised functions. Compilers bet on what they have seen,
and a clone met much that its parent had not. The roofline is the parent's own CPU for a request, from the clone's first.

All figures are µs of the server's CPU for a request, by `schedstat`, from one clone with no gateway. They are single runs on 20 busy cores, where repeats differ by 20%.

## The warm-up rehearses

Samples now come with a gateway's headers, and some of a browser's in changing order. Between them come empty connections, requests at `ready` and new connections.
Every seventh goes as the manifest has it. An error that only the added headers cause fails no deploy. A Node.js clone now throws away one function in its first 11 s.
The prototype of this alone took Java's on-sale from 46% lost to 34%.

Rounds used to double, so Java needed 32,000 requests, of which the last 16,000 only showed that it had finished. They now stop growing at 6,000, just over the distance between HotSpot's tiers.
The checkout's rounds added 4,596, 536, 948, 240 and 4 KB of code, and ended at 20,016 requests. On one lane that is 70 s, so the warm-up may take three quarters of `warmup_timeout`.
More lanes than `concurrency` would be quicker, but a program that asks for one may not survive two. [The compiler is now hurried instead](short-warm-ups.md).

`warmup_requests` also goes in rounds, with rests. After 24,000 in one go on a busy machine, the compiler was still behind, and the clone compiled for over 4 s.

## The JVM's trap limits

`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` has HotSpot compile branches that were never taken. It also gives up its other bets, such as those that take range checks out of loops.
Median µs of three runs in turn:

| | Matrix | Sort | Knapsack | Streams | HashMap | JSON | Regex | BigDecimal |
|---|---|---|---|---|---|---|---|---|
| Usual | 932 | 1,699 | 657 | 539 | 439 | 1,464 | 125 | 766 |
| With the limits | 1,049 | 1,793 | 1,148 | 690 | 587 | 2,256 | 196 | 968 |

That is 5 to 75% more, so 16586923 only kept the agent's renewals from being inlined. **That was a wrong guess,** and 378f24ac took it out again. It holds only while buyers do just what the samples did:

| A clone's first second, and its next two | Usual | Renewals not inlined | That, and a limit of 1 | Limits of 0 |
|---|---|---|---|---|
| The checkout, four samples | 517, 404 | 443, 370 | 446, 356 | 360, 349 |
| One sample | | 595, 475 | 1,042, 594 | 461, 399 |
| With a payment provider, which answers samples at once | | 7,370, 5,396 | | 1,350, 1,234 |

Without the limits `payments-16` lost 72% on a quiet 32-core machine, while `onsale-16` at a concurrency of 8 hardly differed (6.6% against 5.3%). So they are the default for clones. A manifest's own options win.

## Samples that call a host

These are sent only a few times, since the node cannot tell a dry run from a charge. `warmup_requests` made the author guess a number. `clone.repeat_samples` is the author's word that they are harmless,
and the warm-up then runs until the code is compiled. A deploy that leaves a compiler cold names that key.

## Smaller things

- **The deploy reports what a trial clone compiled.** Its own first reading was too low, since its pages arrive late, and showed 6.5 MB of growth. It is now compared with its parent. The trial has only samples, so it cannot show what buyers will cause.
- **G1 marked the whole heap in each clone,** by all signs: the snapshot's heap is 60% full, marking begins at 45%, and G1's concurrent threads took 115 ms for a heap of 100 MB. It now begins at 70%. The gain was not measured.
- **Short turns,** as Go functions have, took a third of the on-sale with Node.js from 0.21% lost to none, and its cost from 1.79 to 1.71 (one run each, some other commits apart).
- **Fewer threads for the collector and compiler** gained nothing, and the warm-up took 80,000 requests.
