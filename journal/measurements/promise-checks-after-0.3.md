# Promise checks after 0.3

A model tested the core from outside, at a219218a. Nodes were unchanged processes, each in a network namespace. All runs shared
three cores of a busy machine, often with another cluster, so no time here is a measure of speed.

## Random runs

They use a copy of the [outside checker](promise-checks.md), and its shop: seven nodes, and five functions that call each other and
stream, while named tokens release them. The copy adds rounds of only cut links, of only drains, and of both. In those, streams
last up to 19 s. It also judges a stream that never leaves its node while links are cut. It judges no further promise: these runs
had cases of 66.

| Scenario | Seed | Requests, calls and streams | Faults | Commands | Verdict |
|---|---|---|---|---|---|
| `shop-cuts` | 100001 | 15,222 | 25 | 124 | Failed: A |
| `shop-long-drains` | 100001 | 17,415 | 12 | 147 | Failed: A, and B for 1 stream |
| `shop`, with the race detector | 100003 | 49,581 | 11 | 89 | Failed: A and D |
| `shop-cut-drains` | 100005 | 18,091 | 17 | 132 | Failed: A, B for 3 streams, and C for 19 |
| `shop-cut-drains` | 100006 | 14,399 | 12 | 125 | Failed: A |

Seven faults of each run are short freezes in the set-up.

- **A.** A `scale` that fails is in the audit log as `done`. This was known.
- **B.** A sound instance was retired because "its revision was replaced 41s ago", or 44 s, and its streams lost their grace.
  `owesGrace` does not list that reason. This had been predicted by reading.
- **C.** Instances that had run past their timeout lost their streams, as documented. See below.
- **D.** Seven such nodes swamped the cores. 20 answers were late, 5 requests failed and 18 streams were cut with no fault on, and a
  valid token was refused once. Two functions' renewals fell behind, and a deploy was still going after 200 s. None was traced, so
  this run says nothing of times. The detector reported no race.

| Held in all five | Cases |
|---|---|
| Each answer is one snapshot's | 209,738 |
| One response or an explicit error | 74,110 |
| A request runs at most once; a refused one has not run | 57,243; 7,533 |
| Calls keep those promises | 157,680 |
| A drain causes no 502 or 503. A 429 passes, so this misses J1000 to J1002 | 16,828 |
| The quota is never exceeded | 2,465 |
| Streams have their own bytes; a failed one never ends cleanly | 1,890; 385 |
| A revoked token is refused; also by a node that missed the revocation | 1,088; 86 |
| Audit entries outlive their nodes | 7,112 |

## The judge's excuse for cut streams

The judge excused any cut within a second of a 504 of the same function. That is too wide. One Node.js replica had an event
stream, with `timeout: 2s`:

| Requests that timed out together | Rights on its node | The stream |
|---|---|---|
| 1, 2 or 3 | 1 | went on |
| 8 | 1 | was cut at once |
| 8 | 3 | got its `stream_grace` |

An instance with streams fails only at the eighth miss in a row, or if it then misses a probe of 500 ms. The checker's cycle of 19
calls can put many on one instance, while its client sees one 504. In seed 100005, each of the four instances under C began to lose
its streams within 0.1 s of such a 504.

All runs but the last had no excuse. The last excuses a cut only if that very instance ended with "the function ran past its
timeout".

## Chosen cases

| Case | Verdict |
|---|---|
| SIGTERM with a forwarded stream open | [J1000](../bugs/bug-j1000-stream-strands-a-right.md), 3 of 3 runs |
| A drain whose successors cannot start | [J1001](../bugs/bug-j1001-drain-with-no-successor.md), 3 of 3; one more failed in its set-up |
| A drain with a stream, at a quota of 1 | [J1002](../bugs/bug-j1002-stream-holds-the-last-right-at-a-drain.md), 2 of 2 |
| `/readyz` on a cut-off node with a private function | [J1003](../bugs/bug-j1003-private-function-keeps-a-cut-off-node-ready.md), 3 of 3 |
| Commands whose first node is cut off | [J1004](../bugs/bug-j1004-scale-believes-a-cut-off-node.md) and [J1005](../bugs/bug-j1005-cut-off-node-ends-a-new-tokens-commands.md), 3 of 3 each |
| Six drains of an only replica that takes 3 s to start; in three, a lower priority filled all room | Held: none of 546 requests lost |
| Four sites of one node, drained in turn, with calls entering at a drained one | Held: none of 163 lost |
| A drain with `min: 0` and little traffic, twice | Held: none of 18 lost. The first script then failed; see the leads |
| A revocation that a cut, a frozen and a dead node miss; then no quorum, and a restart of all with one empty disk | Held in 3 runs: the token never worked, and all 48 confirmed scales were in the audit log. See the leads |
| With the race detector: the four sites, one of those revocations, and SIGTERM with a stream | No race was reported. The last showed J1000 and J1002 |

Each bug's script passed with its trigger left out.

## Leads

- One of 16 refusals had no audit entry, when all nodes were killed just after it without etcd, and one disk was emptied. By
  reading, a node confirms an adopted entry half a second before it saves it. With a pause of 2 s, none of 32 was lost.
- A cut-off node records its refusals of valid tokens as it does uses of ended ones. By reading, they use up the same allowance,
  and so can hide a revoked token's use.
- Once, with `min: 0` and `idle: 5m`, no instance was ready some seconds after a drain and a resume. A second try kept it.
- Once, SIGTERM to a voter of a healthy cluster logged that both other voters did not answer.
- Not tried: a drain while an image needs over 10 s to arrive, and `/readyz` on a node that runs a caller but reaches no callee.

## Seed 136001, at 0632ee54

Faults lasted 90 s. Other test clusters swamped the six cores for part of the time, so `shop-long-drains` says nothing of speed.

| Scenario | Requests | Faults | Commands | Verdict |
|---|---|---|---|---|
| `faults` | 54,798 | 28 | 117 | Held |
| `shop` | 15,635 | 26 | 128 | Held |
| `shop-long-drains` | 18,190 | 11 | 131 | Held |
| `churn`, `shop-cut-drains`, `drains` | | | | None: the check was stopped to free the cores, after 195, 32 and 0 s of them |
