# A buyer keeps an instance, and a revision

**Problem.** A trial as a new user found three programs that gave wrong results. Tomcat's example cart held one item after twelve clicks through three gateways.
socket.io served 0 of 50 clients on four instances. During a split of 10%, 12 of 200 pages got 404 for their own script.

**The limit.** A node need keep nothing for a buyer, and a bound request need make one hop at most. Any other function should pay nothing.

## The design

One cookie names a revision and an instance. It becomes a *bond*, which gives way a step at a time: from the instance to its revision, and from that to any.
A split without affinity begins at the second step. Only the node that a request entered lets it give way.

| Question | Chosen | Not built, and why |
|---|---|---|
| Who remembers | The cookie | A hash ring moves buyers at each of a ramp's forks, and cannot send new buyers to new instances |
| Signed? | No. It can name only a member, and a revision that has a share, which any client reaches by asking again | A signature costs each request an HMAC, and forbids nothing that matters |
| Where a bound request waits | In the one queue, which others pass. The sizer, fair shares, ranks and the saturation window then all see it | An instance's own list, as scrapes have, is hidden from all four |
| When it moves | After two thirds of the time that it may queue | By an estimate. Long polls make those wrong, and a wrong one empties a cart |
| The hop | A first field in the request, which 0.3 ignores. Its name tells the kind of hop | A bit in the frame makes 0.3 refuse the call. With one name, a node of 0.3 that handed the request on would get a refusal that it reads as 502 |
| Shared caches | An answer that sets the cookie is `private`. An `immutable` one sets none | Setting it on all would keep every asset out of a CDN that strips cookies |

Turns in a split count only new buyers. A script or style sheet with no cookie is for a page from before the split, so it goes to the larger side.

## To prefer the unbound was not enough

In the first version a scale-in took the instances with the fewest buyers, on the node and across the site. Its tests passed.
Then the lab's buyers made five steps 3 s apart, through a twentyfold spike on six nodes with no fault. **A third to a half of them changed instance.** A node forks for its own queue and lets the
instance go a second later, and targets shift between nodes, so a pool shrinks many times in one purchase. By then every instance has buyers.

Now a surplus instance takes no new buyers, and stays until it has had no visit for `idle`, or for ten times that. It yields at once if its right or room is wanted.
Old and new ran alternately, on two cores that were 50 to 85% busy, with about 1,850 buyers each. No run lost a request.

| Seed | Buyers who moved, before | After | Cost ratio, before | After |
|---|---|---|---|---|
| 22 | 41.3% | 1.9% | 4.0 | 5.0 |
| 23 | 54.6% | 0 | 3.7 | 4.9 |
| 24 | 47.2% | 0 | 3.5 | 4.9 |

On ten cores, at three times the rate, the first version moved 29.3%. The first version is `gateway: a buyer keeps an instance with affinity: cookie, and a revision during a split`,
and `instances: a surplus instance stays for its buyers, and takes no new ones` changes it. The 1.9% were one instance's, which was replaced so that a new clone could show the working set.
A pool with bound buyers no longer does that, and seeds 22 and 25 then moved nobody.

## What it costs

| | Without affinity or a split | With affinity |
|---|---|---|
| At the gateway, a hop included (`BenchmarkBond`, three runs) | 26 to 29 ns, no allocation | 470 to 560 ns, three allocations |
| A buyer's slowest step of five at 10 ms, median and p99 (ten cores, one run, first version) | 18 and 44 ms | 27 and 106 ms |
| Cost ratio in the spike above, seed 22 | 3.3 | 5.0 |

A bound request waits for one instance while another is free, so with one lane each the tail is longer. `concurrency` shortens it. Go instances are not handed requests ahead.

## Checked

socket.io serves 50 of 50, and 200 of 200 pages get their script. Tomcat 10.1's own `carts.jsp` kept its items through three gateways in turn, on four clones, for three buyers of three.
`test/affinity` has all three as tests, and `test/upgrade` runs a split beside a node of c03f4e22.

## Limits

- Every gateway may dial every node that has bound buyers. That was not run beyond 8 nodes.
- A buyer whose node is frozen waits about half the deadline once. One whose node refuses connections moves at once.
- A small canary still yields its right on a node that is full, and its buyers change revision if all nodes do so.
- A release is no split. While it replaces instances, a page may still meet the other revision.
- Rights that the lead moves to another site take their instances along, bound or not.
