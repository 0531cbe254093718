# The waiting room

**Problem.** A trial as a new user gave 2,000 buyers to a function that could not take them. Only 215 of the first 500 served were among the first
500 to come, and in a purchase of three steps 299 of 600 were refused halfway. A sale has more buyers than any quota or database can take.

**The limit.** Order is limited by `Retry-After`, which counts whole seconds: buyers whose turns are within a second pass each other. A poll cannot
cost less than reading a request and writing an answer, about 20 µs here with the client's calls. Use cannot pass what the instances serve with
a queue of a fifth of the deadline, which was 1,475 of a nominal 1,500 a second.

## A number, and not a time

| A place is | What the lead needs | Built |
|---|---|---|
| The time of arrival | How many came at each moment: a histogram, to merge from all nodes, to send to all for the expected wait, and to rebuild when the lead dies | No, reasoned |
| The next number | Two counters. A node guesses at the numbers drawn in the last 100 ms, so order is good to the planners' lag | Yes |

So the queue is a few numbers that every node has, and any can lead. Each place carries a copy, which brings the queue back after all nodes have
stopped, as they do for a new join token. A busy room adds 61 bytes to a packed report and a quiet one none; with named fields, as to a node of 0.3, it is about 300.

When two accounts meet after a cut, the one that has seen more wins. The furthest cannot: a site that is cut off with no buyers sees nobody answer, and calls
the whole queue. That was reasoned before it was built.

## No figure for the capacity

The door is the router. A called buyer's request is tried like any other, and if it is refused the buyer asks again in a second. The lead keeps a few in that state.
This covers the quota, room, cores, a slow database and a lost site with one rule, and needs no count of a purchase's steps.

- **Who is in is held,** for up to 10 s, and the node admits nobody meanwhile. Nothing else keeps them in when a site dies.
- **Sleepers bound the speed.** A number that is called while its buyer sleeps looks like room for more. So buyers sleep as if the calling were four times
  as fast, and the lead keeps to the lowest such pace of the last 20 s.
- **It closes on evidence:** refused buyers came back and were refused again. So neither a short burst closes it, nor a load that keeps no cookies.

## What measuring changed

*Model* is `sale_test.go`: real rooms, 200,000 buyers of three steps, 2,000 requests a second. It leaves out routing, scaling, elections and processors;
each connected part of the fleet is one queue. *Small* is 600 buyers in 4 s on two real nodes that serve 100 requests a second, scored by how many of the first 200
to buy were among the first 200 to come. 180 is a pass.

| Seen | Change | By itself |
|---|---|---|
| Model: 49% of the capacity used with one step, 89% when all come in 3 s. I blamed the gain. But close numbers were drawn in the same 50 ms, and whole seconds keep them in step | The answers just before a buyer's turn are kept back for up to a second, at random | 96% and 94% |
| Model: 73% after a restart of all nodes, since the marks were a minute old | Places near the front are signed anew, and the calling starts at a guess | 99% |
| Model, with a callee of a sixth of the function's speed: 33,100 of 300,000 calls refused | Calls are held like their buyers | None |
| The same: 78% used. A ceiling on the rate fell four times for one backlog, and took a minute to rise (52a4f97d) | A share is turned away while calls are slow (4b9249ba) | 94%, in less code |
| Real: buyers who came as the lead died were never counted | A report says how many were drawn since its last order | Counted |
| Small: 185, 150, 182, 172, 182. Doubling went on for 2 s after the door was full, and shuffled those buyers | It doubles no further than the function was last full | 184, 191 |
| Small: up to 13 newcomers slipped in before the first refused buyer came back | At the quota it closes at once, if passes are coming back. With it, the guess at recent numbers was halved | 193, 189, 195, 194 |
| Real, 16 nodes: 91.6% used, where the model had 99%. Its one queue hides how shallow each node's is | 0.7 seconds' worth wait at the door, and not 0.3 | 94.8% with the same seed, and 93.1%. Order fell from 99.998 to 99.96%. Small: 193, 188, 195, 192 |

The runs of 150 and 172 shared their two cores with other work, and so did the last eight.

## Results

| Test bed | In order, of those over 1 s apart | Refused once in | Capacity used |
|---|---|---|---|
| Model, 17 sales with faults, three seeds: the worst | 99.72% | 0 | 96.2% |
| Model, ten million buyers on 800 nodes, the busiest of 40 sites killed; one run | 99.995% | 0 | 99.6% |
| One machine, `queue-16` with 30,000 buyers and a heap of 40 MB, its busiest site killed; two seeds | 99.96, 99.98% | 0, 0 | 94.8, 93.1% |

`onsale-16` cannot run on ten cores, where it lost 49% with no room. A third of it, on six nodes, lost nothing with or without the room in three seeds each.

`BenchmarkWaitingRoom` alternates with a function that has no room, on one core, three runs each. The instance answers at once, so no real function has a larger share.

| Request | Beside | Times its cost |
|---|---|---|
| With a pass | A request | 1.03 to 1.05 |
| That gets a pass | A request | 1.04 to 1.05; 1.06 while it copied the answer's fields |
| A poll, for JSON or the page | A refusal | 0.94 to 0.95 |
| A poll | A flood's refusal, which came later and is not even encoded | 1.04 |

The last is a miss. The signature alone takes 0.35 µs of the 0.7, and a poll cannot do without it.

## What a cookie cannot do

A signed cookie can be shown twice, and only shared state could tell. So a badge is bound to its address and two more. Nodes pass on the buyers who have moved,
eight to a message, and the lead names up to 32 whose badges are then good only at their first address. Of 1,000 copies at 200 nodes in 10 s, at most 10 got in, and none stayed.
Binding to one address would have thrown out every phone that leaves its Wi-Fi.

A client that drops its cookie draws any number of places. They thin the queue evenly and the calling speeds up, by four times in 20 s at most: with four of five gone, 99% was still used.
Before an opening each is one more lot. Only a challenge or a login could stop that, and neither is ours to ask for.
