# Waiting is not work

**Problem.** A site is sized by the rate times the service time. Behind a full database each further request makes all take longer, which reads as more demand.
With a database of 100 orders a second and 400 offered, a quota of 16 served 176 orders in time, and a quota of 2 served 1,182. The 16 also took all of its connections.

**The limit** is the backend's own rate, with no late answer. **The difficulty** is a host that is only slow: it needs those further requests at once, and at first looks the same.

**Decision.** The lead sums each function's answers a second, their time, and the requests that run (`plan/demand/saturation.go`). Errors and 429s are no answers.

| Step | Rule |
|---|---|
| Suspect | Requests take twice their least time and a fifth of the deadline, more come than are answered, and the answers have not grown, although instances have or none are coming. Or their time has crept up by three steps |
| Cut | If their time is still rising, to the requests that today's rate answers in that time. Otherwise by 40%, on trial |
| Judge | A cut that cost answers has found what a request needs. If it was the first and saved no time, the limit is lifted |
| Hold | At twice that need, or a tenth of the deadline. Quicker requests widen the limit at once, and one that is half unused ends |

The limit is on requests at once, and each node gets its instances' part. Instances may still grow by a quarter, and with the answers, since each may have a pool or a core of its own.

## Figures

Simulated, with twelve nodes and a ramp to 2,000 a second unless the row says otherwise. Timely answers a second over 28 s, the ramp included; the range is of three seeds.
`internal/lab/sim/saturation_test.go` has the backends.

| Backend | Its rate | No limit | Cuts of 40% at most (0dd0209e) | **Chosen** |
|---|---|---|---|---|
| One row, of 10 ms; 2 nodes, 400 offered | 100 | 9 | 100 | 99 to 100 |
| One row, of 50 ms; 2 nodes, 60 offered | 20 | 2 | 6 to 11 | 18 to 20 |
| A pool of 10 | 500 | 19 to 22 | 472 to 492 | 490 to 492 |
| The same, one lane each | 500 | 20 to 21 | 492 to 494 | 490 to 493 |
| The same, 525 offered | 500 | 94 to 121 | 121 to 196 | 407 to 467 |
| A pool of 100, of 200 ms | 500 | 41 to 42 | 474 to 488 | 484 to 495 |
| A pool of 10 that slows with each waiting request | 500 | 21 to 23 | 213 to 245 | 345 to 364 |
| A pool that is eight times slower for 10 s | 1,370 | 1,077 to 1,082 | 1,179 to 1,280 | 1,326 to 1,331 |
| Scales, always 400 ms | all | 1,895 to 1,902 | the same | the same; never limited |
| Scales, from 20 to 400 ms at once | all | 1,898 to 1,904 | the same | the same; never limited |
| The same, beyond the quota | | 1,600 to 1,614 | 1,584 to 1,596 | 1,604 to 1,615; never limited |
| Scales, 200 ms slower each second | all | 1,877 to 1,885 | 1,815 to 1,822 | **1,836 to 1,856** |

When the slowed pool recovers, the sale is whole again within the same second. c3a4e6ba replaced the gentle cuts.

On real processes, with Node.js clones and a mock database of 100 orders a second and 100 connections, on two cores. One run each:

| 400 orders a second for 15 s | In time | 500 | Instances |
|---|---|---|---|
| A quota of 2 | 1,509 | 0 | 2 |
| A quota of 16, before | 1,474 | 3,812 | |
| A quota of 16, now (two runs) | 1,504, 1,493 | 0 | 11, 7 |

No limit ever began in 121 of 123 simulated runs of the scenarios of up to 32 nodes, among them every on-sale, step and shop. The other two had Node.js on one machine's full cores,
where it stands in for [the rule on cores](cores.md): an earlier version took `orphans-32` from 24.9 to 20.2% lost, and `stale-32` from 31.3 to 27.5%.

## Not built

| Option | Why not |
|---|---|
| Each node by itself, as a proxy's adaptive limit does | Among many nodes, one that cuts loses answers and saves no time, so each would conclude that the host scales |
| A limit on instances alone | One instance of 64 lanes can flood a database. And a wrong cut would cost a replica's whole start |
| A limit by time alone, with no trial | A provider that goes from 20 to 400 ms would be throttled for good |

## Wrong guesses

- **That a cut can be judged after one request's time.** The requests from before it were still ending, so sound cuts seemed to have failed: 97 to 286 answers a second from the pool of 500.
- **That a cut has failed only if it saved no time.** One from far above to below the backend's size saves time too. The slowed pool then stayed at 290 of 500.
- **That it would help a caller whose callee is full.** The callee already bounds the wait and refuses the rest. In `hard/shared-callee-8` the limit turned failures into refusals, whose retries
  were late: the crawl lost 72 to 75% for 71 to 72%. So a caller is limited only once its requests take 60% of the deadline.
- **That instances could be counted at a round's end.** A server with two workers then seemed to gain nothing from one that had only just started.

## What is left

- A provider that scales pays for one trial if it slows steadily, or suddenly to most of the deadline at a full quota: about half a second of its answers.
- Until requests take a tenth of the deadline, instances grow as before, and those that have started stay.
- A backend that collapses is held at the limit's time, and not at its own best. A node with an instance may always run one request.
- A Node.js handler that only computes still has a longer tail with eight lanes than with one. On modelled cores its p99 is 38 to 54 ms for 27 to 47, far below where a limit begins.
  Counting the requests inside such an instance as its queue, for routing and for forks, gave 37 to 54. Also charging each request the whole time that it takes alone gave 24 to 27, with a third instance.
  That was not kept: the model's steps of 1 ms exaggerate the difference, no real run has checked it, and it could double the starts of a JVM that is compiling.
- Pages that need no database share the limit with those that do. A new lead, or a new revision, begins with no limit.
