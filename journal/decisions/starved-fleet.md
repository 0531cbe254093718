# A fleet that is short of processor time

**Problem.** Two hundred nodes on seven cores never came back to rest, and changed planners 47,706 times in five minutes.

**Cause.** A member probes a planner that is 50 ms late, with its successors and through three relays. With equal shares of a processor, the planner has the most
to read and falls furthest behind, so the probes keep it late. A member that was held up itself began its search again, and each planner found again brought a second of frequent reports.

## Options

`plan/agent/starved_test.go` has 60 real agents take turns on one modelled processor. After 20 s of shortage, rest needs a tenth, three tenths or half of it. Each row adds to the one above.

| At rest again within | A tenth | Three tenths | Half |
|---|---|---|---|
| Before | never in 160 s | never | never |
| Late nodes announce a grace and plan less often; futile searches double the waits | 40 s | never | never |
| Fewer probes through relays meanwhile | 20 s | 160 s | never |
| Lateness fades with time, and not with each turn | at once | 60 s | not in 160 s |
| **No spell of reports for a new planner meanwhile** | at once | 40 s | 100 s |

On real nodes, 40 of them were moved to one core and given 100 requests a second for 10 s. One run each, with only the first of those changes:

| | Changes of planner or lead in each 5 s afterwards | 502 `node_lost` |
|---|---|---|
| Before | 252 to 378, for all 45 s, on a full core | 45 |
| After | 0 to 16, and none at the end, on 44% of it | 2 |

Neither answered in time under that load.

**A starved peer** was hung up on after 2 s of silence, with all its requests. Silences that ended now add to that limit, up to 8 s. The kernel's acknowledgements were not used, since a frozen node sends them too.

## What went wrong

- The first model ran each node until its inbox was empty, and showed no storm. It takes equal shares to starve the planner.
- The longer patience let calls to a frozen peer run to their limit, a quarter of a second inside the promised bound. At a load of over 500, a check of the promises saw 59 of 149,000 answers pass that bound.
  A call to a peer that has been silent for 2 s now ends 2 s before its limit. That check was not run again for this page.

**Cost.** After repeated false alarms a dead planner is noticed up to 16 times later, for a minute at most.
