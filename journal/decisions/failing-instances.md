# Instances that fail, and causes that all share

**Problem.** Three faults that users of other balancers know were found by trying their cases here. Each run had a Node.js server on two nodes and two cores.

| Case | Before | Now |
|---|---|---|
| A host hangs for 30 s. Lost of 1,700 requests for a page that calls none | 858, 859 | 0 |
| One instance of 6 answers 500, and 503 at `ready`. Errors of 1,170, from 20 s later | 279, 336 | 0 |
| Pools of 10 share 20 permits at 210 requests a second. Lost of 3,337 | 853 | 258, 416 |

The first ended too many instances, and the others too few. So one place now judges them all (`plan/instances/health.go`), and the lead tells each node how many fail.

| An instance | Gets no requests | Gets a successor | Ends ahead of it, if there is no other place |
|---|---|---|---|
| left a request running past `timeout`, and answers `ready` | | at once | after a minute, if starts succeed |
| has done so eight times in a row | if at most half fail | at once | yes |
| failed three requests in a row, and then `ready` | if at most half fail | after 5 s | if it gets no requests |
| waits for its only connection to a host | if any other is well | no, and its node starts no more for its queue | |

A replacement takes the steps of a release. A server with one lane still ends at a timeout, since its handler must not meet the next request.

## Not built

| Option | Why not |
|---|---|
| Ask every instance for `ready` every few seconds | Thousands of requests a second at rest. An instance that gets no requests harms nobody |
| Judge by errors alone, or by the sample | A client could then end instances, and so could an overloaded callee. So an instance that fails while `ready` passes stays, and so does a Go function's |
| Keep an instance for good after a timeout | The handler may keep a worker or a lock, and the manual had promised its end |
| A permit for each instance from its start | Instances that seldom connect could no longer outnumber the permits |
| The limit divided by the quota | A pool ties a request to the connection that it opens for it, so each refused one fails a request. Here each instance would have had one |
| Close another instance's idle connection | [It can end the process](connection-limits.md) |

## What is left

Pools that together want more than the limit still fail the requests for which they open one connection too many. [Spacing their requests](spaced-requests.md) makes that rarer. Only smaller pools or a pooler cure it, and the deploy says so.
`status` does not show a failing instance; `events` does.
