# Trying to break the fixes of 0.3

Each fix was tried on running nodes by someone who had not written it, with awkward but honest input, after reading its diff.
The nodes were processes on one machine, in five network namespaces where that matters. The machine's load was 30 to 290 on 32
cores, so starts were slow and no time here is a measurement.

## Broken, and fixed

| Seen | Test |
|---|---|
| A full site refused buyers beside an empty one, if starts take over 100 ms. See below | `gateway/fullsite_test.go` |
| With `.env` ignored, these shipped: `.env~`, `#.env#`, `.env copy`, `.env2`, `.ENV`, `.env.dist.local`, the folders `.envs` and `.env.d`, and `apps/vendor/.env` | `TestWhatShips` |
| An ignore file that was a dangling link counted as absent, and everything shipped | the same |
| `ship: [dist]` brought back an ignored `dist/.env`, and the refusal's advice to ignore it could not work | the same |
| `A: x`, a no-break space and `# comment` kept the comment in the value | `manifest/forms_test.go` |
| After a cut healed, `scale 9` failed with "a newer scale request replaced this one", and yet 9 were held | `TestRequestThatStillHoldsIsNotSaidToBeReplaced` |

### A full site

Two sites had room for 12 instances each, and the quota was 16. Fifteen requests of 5 s came to one site, among ten quick ones a
second. Replicas served 12 of the 15, and refused every quick one for 4 s, in both runs.

The first guess was that the lead's forecast, a rate times a service time, misses open requests. It does, but the cause is wider.
Where a start takes over 100 ms, a site with no instance is offered no requests, and it started none until requests came. So quick
traffic never overflowed either.

A site now reports what its own clients need, and the lead tells other sites to start what does not fit
(`plan/fleet/overflow.go`). A site that lacks only rights counts as full after 600 ms, or each surge would start replicas far away
while rights were still on their way. The forecast for copies was not used, since it takes one slow request for dozens of busy
instances.

| Refused, on a test's clock | Before | After |
|---|---|---|
| 20 slow requests among quick ones, room for 16, starts of 0.2 s | 83 of 222 | 0 |
| The same with starts of 1 s and a deadline of 6 s | 39 of 216 | 0 |
| Quick requests for 19 instances, room for 16 | 650 of 3,809 | 0 |
| Quick requests for 7 instances, 4 rights that cannot be added to | 640 of 1,411 | 0 |

On real nodes, in one run each for replicas and clones, all 15 slow requests were then served. With one instance of the quota left
for them, 18 and 10 of the 90 quick ones were still refused. Clones had lost 1 and 0 before, so the case was run four more times
each way, side by side, at a load of about 50:

| Slow requests refused, of 15 | Without the fix | With it |
|---|---|---|
| Replicas | 6, 3, 7, 7 | 4, 0, 0, 4 |
| Clones | 0, 0, 0, 0 | 0, 0, 1, 0 |

No quick one was refused in those. The slow ones that were served waited up to 0.95 s of their 1 s, so the rest probably ran out
of time.

## Broken, and left

- **Fair sharing goes by one site.** Three clients kept ten requests of 2 s open, among 100 quick ones a second, at a site with
  room for 12. Up to 5 of 45 were refused as over their share, in four of six runs, with the other site nearly empty. On a test's
  clock, with 28 open and room for 32, 1.1 to 2.8% of all requests were, some of them quick. More tries while another site has
  free lanes took off only a third, and were dropped.
- With a deadline of 20 s, some of 14 slow requests waited behind others for 4 s while the other site had idle replicas. None was
  refused. It did not show on a test's clock, and its cause is not known.
- A fifth deploy waits for four stuck ones on the same node, though other nodes are idle. By the code, so does a second where free
  memory is less than both `memory_limit_mb`.
- `ship: [dist]` ships an ignored `dist/key.pem`, as `!dist` does in Docker. Patterns such as `**/dist` match inside
  `node_modules`, so the other rule would break servers.
- A layout's folder is uploaded whole to the node that takes the deploy, with any `.env` or `.git` in it. They do not enter the
  snapshot.
- `TestEveryFetchEnds` failed once, with `-rapid.seed=18263983286611083573`: a fetch from sources that send nothing was lost after
  25 s, beside a healthy holder. Its package has not changed since 0.2.
- A tab inside a block of text is blamed for a syntax error on the next lines.
- Between one voter and three, a node that has not been restarted has no etcd, and its error advises `--recover-catalog`.
- A balancer in TCP mode that sends no PROXY header passes on a client's own, which is believed. No gateway can tell. Every
  ordinary request through it gets 400, so it does not go unnoticed.

## Held

| Fix | Tried |
|---|---|
| Ignore files | 29 folders: `.git` as a file and in a submodule, allow lists, links, hard links, names with spaces and with characters of regular expressions, builds that use git. A layout with an entry of an unknown type |
| PROXY | HAProxy 2.6 with versions 1 and 2, TLS on either side, checksums and other fields, reused connections, IPv6 and Unix clients, and health checks with and without the header |
| HTTP | 20 targets, `Host`s and `Connection`s from curl |
| Slow requests | 13 mixes in one site, as clones and as replicas, with `concurrency` from 1 to 1,024: none refused. In two sites, 2,500 polls of 12 s on three instances: none refused. A burst with a deadline of 300 ms is refused, as documented |
| Rolling restart | `node stop` and a start of all four nodes behind HAProxy, replicas that take 3 s: 0 of 1,500 lost |
| Upgrade from 0.2 | Four nodes under load, with a server and a Go function: 0 of 3,660 lost. Meanwhile a deploy was refused, `scale` and `rollback` worked, and a rotated secret was published once the last node was upgraded |
| One voter | A new node was refused at three starts in a row, and with one `--voter`. From one to three under load, 0 of 1,705 lost, and a secret set halfway was kept. The former voter refused to start alone |
| Checksums | A bit flipped in a value on a running voter, in a key on a stopped one, and in two of three after all were killed. No node showed a wrong value |
| Scale across a cut | The larger total held where the order was unknown, the later one where it was known, and one more request settled it |
| Stuck deploys | One held up neither another function nor its own next deploy. Interrupted and killed commands freed their places |
| The manifest | 26 variants, and its own path |
| J954 | PgBouncer 1.18, with savepoints, chained transactions and isolation levels. A frozen node's lock was freed after `timeout` plus `grace`. `RESET ALL` within a transaction removes its limit |
| J820 | Eight calls with `MaxConnsPerHost` 2: two at a time over HTTP/1.1, and all at once over HTTP/2 |
| J861 | With 1,000 ports, a function that forbade reuse was stopped at 756, and another function was still served |
| J200 | A body that looks like HTTP gave 502 from a server that states no length, and passed with `php -S` started in four ways |
| J264 | A replica's secret could not be read by the machine's account of the same number, and its clones were refused |

**Not tried.** J151, because 0.1 cannot checkpoint a server on that machine. J340, J161, J978, a node of 0.2 that is kept out, an
external etcd's checksums, and slow requests to Go functions.

## The remaining fixes, at c20b75b1

Each was tried once on running nodes. No answer had wrong data. The next section says what became of the failures.

- **J978** held in 7 of 8 cases. The hold was lost when all nodes were killed 3 s after the voters returned, probably before the
  lead's second look.
- **J975, J977.** All 20 starts of c10dbb62 ended within 2.2 s, and upgraded gateways lost 0 of 15,144 requests. But in that
  moment an old gateway gave 404 for a new function 11 times. With a whole site kept out, `status` also called the fleet split.
- **J161.** Copies took 20 to 40 s, so the milder range was not reached. One run lost none of 36,836 requests, and another 230 of
  30,744.
- **J340 is not closed.** A cloned Python server of 200 MB freed snapshot memory and forked on each request. With one thread, 17
  of 2,400 requests got 502. With three threads calling `MADV_DONTNEED` or unmapping while one forked, 299 and 228 of 2,280 did.
  `share_memory: false` did not avoid it. It has
  [since been fixed](../bugs/bug-j340-unsure-of-shared-memory.md#that-did-not-close-it).
- **Ignore files do not apply to Go functions.** `//go:embed static/*` shipped and served `static/.env`, though an ignore file
  listed it.

## What was done about them

| Finding | Outcome |
|---|---|
| An embedded `.env` | [Fixed](../bugs/bug-embedded-dotenv.md). |
| J340 | Fixed; its page has the cause. |
| `status` calls a kept-out site a split | Fixed. |
| The refusals beside free capacity in another site, long polls, and a replica near its memory limit | Fixed; see [open requests](../decisions/open-requests.md). |
| A 404 from a node of 0.2 | Left. That binary is released, and it happens only to a node that was taken back to 0.2, or that was fenced during the upgrade. The manual warns of it. |
| A hold that is lost if every node dies within 3 s of etcd's return | Left. Until etcd has it, such a hold is only in the nodes' memory, so the same loss is possible throughout the outage. |
