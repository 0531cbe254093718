# Instances' own metrics, and direct requests

## The problem

A scrape through the gateway reached an arbitrary clone: four in a row gave 179, 128, 111 and 141. Each clone also began with the
warm-up's 4,005 quotes. A canary that answered 500 counted as answered, and nothing could address one revision or instance.

## Decisions

- **A page of its own.** `process_` and `go_` names would collide with the node's, and a slow instance would delay its figures.
- **A clone's totals are taken from its own start.** `rate` ignores an inherited offset, but a sum multiplies it by the clones.
  Reading the parent once at the deploy would cost clones nothing, but would change the snapshot's format. It was not built.
  With prom-client's default metrics a clone was ready in 47 to 49 ms, this request included. Its own part was not measured.
  After 8,000 requests three clones summed to 8,003: each had also had its sample, as a replica does.
- **Colliding labels are renamed,** as Prometheus does, since `site` and `function` are likely in a shop. Reserved names are refused.
- **New metrics for revisions,** and no new labels on the old. Those would break queries that match series one to one, and dropping
  a revision would lower `requests_total`.
- **Only the control port trusts a caller,** so no token passes a gateway. A revision with no instance gets one that is retired from
  its start. The quota's rules already count such instances, and no buyer can be given one.

## A scrape that hangs

A scrape takes a lane, since beside the lanes it could block a server's only thread while buyers were sent to it. The guess that
this was enough was wrong. The sizer does not hear of scrapes, so it kept queueing for a lane that would not come free.

Two nodes on one crowded machine each ran one single-threaded Python server, at a quota of 2. h2load sent 1,000 requests at 80 a
second to the node whose server hung in its scrape.

| Step | Refused |
|---|---|
| The scrape takes a lane | 45 (one run) |
| After 25 ms with a queue, the instance counts as blocked | 5 (one run) |
| Those already queued are routed again | 0, 0, 0; the slowest took 41 ms |

With 1,600 requests a second to Node.js clones, 40 scrapes in 5 s cost none of 8,000. A function's only instance, if its handler
blocks its only thread or ignores its context, still costs requests until it is replaced.

## A request's CPU

Counting by revision is three atomic additions and two searches of a short list. On one crowded machine,
`BenchmarkCountingByRevision` gave 61 to 72 ns, and 204 to 294 ns with a metrics path to hide. `BenchmarkRequest/nothing`, in
test/cost, ran alternately there. Its noise is far larger than that:

| Nodes' µs a request | Before | After (1c7b3ac6) |
|---|---|---|
| 1,100 a second | 143, 120, 156 | 142, 140, 141 |
| Saturated | 53, 61, 60 | 57, 52, 58 |
