# Rehearsals, set, metrics, logs and tokens, tried from the documents

A Node.js checkout called a private Python pricing function and a mock payment host, which counted charges. Both ran as replicas,
with `concurrency: 2` and a deadline of 1 s. The test bed was three nodes on three crowded cores of one machine. Each row is one run.

## Does the advice help?

| Planted | Requests a second | Lost | It named | Then |
|---|---|---|---|---|
| Quota 1 | 120 | 33.7% | `quota`: set 3 | With 3, none was lost. |
| Pricing at quota 1, 50 ms a call | 80 | 46.7% | pricing's quota: set 2 | With 2, 1.35% was lost, and it advised 4. |
| Payments take 400 ms throughout | 80 | 31.5% | `quota`: set 25 | Fair for a host with no limit of its own. Not followed. |
| Payments take 1.5 s throughout | 20 | 100% | `quota`: set 26 | **Wrong.** No quota can help. |
| Room for 23, with over 36 needed | 180 | 60.4% | `cores`, then `room` and `starts` | The cores did have no idle time. |
| A canary at 20% that answers 500 | 50 | 19.6% | `errors` | It does not say which revision failed. |

## The wrong advice

The diagnosis went by the nodes' run time, which lags: it showed 1.08 s after four seconds or more of requests that took 1.5 s.
Meanwhile the quota filled, and got the blame. Since d3223352 the host is named if the run began with an instance and no queue, no
answer at all came in time, and no callee explains that. A first version also asked for idle cores, and still blamed the quota for
114 of 125 losses. Without that condition, two runs of two put every loss down to the host.

## What held

- The host counted as many charges as `rehearse` counted answers, each with its own `{{id}}`: 450, 619 and 784. In the last run, ten
  instances' own counters rose by 784 in all, and `logs --follow --raw` gave 784 whole lines of JSON.
- Files with a byte order mark, CRLF, blank lines or UTF-16 were read. A 20-digit number arrived unchanged. Wrong keys got an error
  with the line. A request's `Authorization` was in no report.
- The gateway answered 404 for eight spellings of the `metrics:` path.
- The canary's 38 errors were 38 under its revision in `forktree_revision_requests_total`. `invoke --revision` reached it at 0% of the
  traffic, and the function did not get the API token. At a full quota it got the documented refusal.
- Viewer, limited, expired and revoked tokens were refused where they should be. The audit log had each change and refused change,
  and no secret's value.
- With a node killed under `--on-nodes`, the run was called not valid. `set` and `token revoke` worked, and named that node.

## Left as it is

- A callee's advice counts only the calls that got through its caller, so it can take two rounds.
- A host that turns slow within a run is still judged by the lagging run time, so its first seconds may go to `quota`. That case,
  and a slow handler with no hosts, were not run.
- The audit log has a rehearsal's id, but not its rate or length. A `set` with an impossible value shows only `failed_precondition`.
- A YAML file of requests refuses a `body` that is a mapping, which JSON accepts.

Clones, Java, TLS, the dashboard and a real Prometheus were not tried.
