# Sizing by the requests that are still open

**Problem.** After five seconds of quick requests, seven buyers each asked a Node.js server for a report of five seconds. Six got 429, with quota and room for 16.
Five-second long polls, 100 a second on three instances of 1,024 lanes, lost 1.5% as clones and 2.7% as replicas. With a quota of 16, replicas lost 41%.

**Causes.** Everything was learnt from requests that had ended.

| Where | What it did |
|---|---|
| The pool | took six queued reports for 6 ms of work, and started nothing. Nothing sized it again while nothing ended |
| Its wait | counted room as capacity only for starts under 100 ms. So once reports were known to be slow, a request was refused before it could queue, and only a queue starts an instance |
| The router | added a quarter of the service time to a peer's wait for each request sent, and only a reply took that off or opened a window. Three polls closed a peer for five seconds |
| Fair admission | took a wait for a start for overload, and kept lanes from long requests while other nodes had none in use |
| The planner | multiplied a rate of the last 200 ms by the service time. One request of 2 s passed for 16 busy instances, and a moment later for none |

**Now.**

- The pool knows each open request's age (`plan/pool/open.go`). One overdue request gets one more instance. When every lane has one, each queued request gets a lane.
- A node reports what slow requests claim, and its free lanes. The planner adds the first to its demand and puts the second in the table, where it stands in for replies.
- A queue behind slow requests is moved to those lanes. While the site has any, or can grow, a client's request waits out its time, and a bounce costs it no try.
- Shares are reckoned from the lanes that the whole site could start in time.

## Results

`gateway/sizing_test.go` runs real gateways, pools and planners on a test's clock, in nine layouts of rights, lanes, sites and start times.

| Refused | Before | After |
|---|---|---|
| Seven slow requests after quick ones | 5 to 7 in every round | 0 |
| 1 slow and 40 quick a second for 30 s, of about 1,300 | 102 to 383; 0 with clones of 10 ms | 0 |
| Ten at once, known to be slow | up to 9 | 0 |
| Long polls in three quarters of the lanes, of 3,679 | up to 356 | 0 |
| Slow ones among quick, with starts of three deadlines, from the fifth start time on | 200 of 444 | 0 |

On real nodes the seven reports were served as replicas and as clones, and so were 2,000 of 2,000 polls in four runs, with quotas of 3 and 16.

The simulated on-sales have no slow requests, and did not move. Three seeds, lost and `cost_ratio`:

| | Before | After |
|---|---|---|
| `onsale-16` | 0%, 1.319 to 1.322 | 0%, 1.320 to 1.322 |
| `burst-16` | 2.70 to 3.26%, 1.378 to 1.391 | 2.70 to 3.09%, 1.382 to 1.386 |
| `varied/slow-links-16` | 1.88 to 2.14%, 1.340 to 1.355 | 1.94 to 2.06%, 1.347 to 1.372 |
| `varied/second-wave-16` | 0%, 1.492 to 1.510 | 0%, 1.495 to 1.532 |
| `varied/full-quota-1.2x` | 18.4 to 18.6%, 1.012 to 1.017 | 18.3 to 18.6%, 1.013 to 1.016 |
| `burst-16 --runtime node` | 4.70 to 5.05%, 1.567 to 1.576 | 4.67 to 5.10%, 1.573 to 1.581 |

## What was wrong on the way

The first version served the case as reported. These showed only with four rights on each of four nodes, and only in some runs:

| Seen | The missing term |
|---|---|
| A peer bounced a request that its own start would have served, since only a quarter of the budget is promised to a slow one | A wait for a start may use all the time that a queue may |
| A request waited for one peer's start while another had two free lanes | Free lanes are drawn first, and a forwarded request goes back to its sender for them |
| A request waited 437 ms for its instance, and was then refused as over its share | The site's lanes, as they are when the request starts and not when it joined |
| Three new instances took their requests, the queue no longer counted as standing, and a newcomer was refused by its age | It stands while its head is old and any request is overdue |

**Reasoned, and not built.** Counting an overdue instance as lost and nothing more finds seven slow requests in seven starts, which is too late for any but the quickest clones.
Telling requests apart by their paths would spare some starts, but seven different slow paths would then be refused. To widen a window after a silence would also flood a node that is swamped.

## Left

- A burst of slow requests is served only if it can be noticed and a start can end within 7/8 of the deadline.
- One slow request on a function's only lane, amid heavy quick traffic, can start an instance for each request that queues behind it, when a second start would come too late. They go after four start times.
- Long polls brought 20 to 31 starts in 25 s, until instances were [sized by processor time](cores.md).

## Other sites, and successors

On a test's clock (`gateway/fullsite_test.go`, `sizing_test.go`):

| Seen | The missing term | After |
|---|---|---|
| With 28 slow requests open and room for 32, 1.1 to 2.7% were refused beside an empty site | Shares count the nearest sites' unused instances, and a client waits for a start there | 0 to 3 refused with the first; none with both |
| With a deadline of 20 s, requests waited up to 5 s beside another site's idle replicas | A peer hands them back for any site's free lanes, and those sites are drawn first | none waited 3 s |
| In 3 runs of 109, eight quick requests were refused 30 ms before an instance was ready | Long requests can speak for every lane before any is overdue | none in 121 |
| A lone replica that used up its memory left a whole start of refusals: 37 of 513 | Its growth is followed two start times ahead, and the site wants one more meanwhile | none; none of 260 on real nodes |

Letting that replica serve past nine tenths of its limit was not built, since it would turn refusals into killed requests. When it ends, its own node may still start one that is not needed.
