# Promise checks for 0.4

A model that wrote none of the changes ran the [outside checker](promise-checks.md), unchanged, after the work on fencing, rights, routing,
saturation, failing instances, planning periods and Go calls. One cluster ran at a time, on ten cores of a busy machine. Random faults
lasted 100 s. Each seed was new and ran once, and these are all the runs.

| Commit | Scenario | Seed | Requests | Faults | Commands | Verdict |
|---|---|---|---|---|---|---|
| 37967446 | `fence` | 13201 | 23,810 | 8 | 5 | Held |
| 37967446 | `faults`, with fencing | 13202 | 54,333 | 38 | 157 | Held |
| 37967446 | `sites` | 13203 | 3,586 | 7 | 8 | Held |
| 37967446 | `shop` | 13204 | 14,716 | 35 | 175 | Held |
| 37967446 | `strand` | 13205 | 12,477 | 3 | 6 | Held |
| eb57de01 | `isolated` | 13206 | 6,874 | 1 | 2 | Held |
| eb57de01 | `servers` | 13207 | 776 | 3 | 7 | Held |
| 9970b09c | `leads` | 13208 | 8,929 | 3 | 1 | Held |
| 9970b09c | `drains` | 13209 | 7,994 | 10 | 9 | Held |
| 9970b09c | `shop-calm` | 13210 | 14,529 | 7 | 185 | Held |
| 569c3f13 | `external`, with fencing | 13212 | 48,570 | 34 | 167 | Held |

Seven faults of each shop are short freezes in its set-up. The judge caught every record that was spoilt to test it; `servers` has none.
In `fence`, a frozen node and a killed one were both powered off after 3.4 s, and the nodes that had to be spared were.

## What these runs do not show

- **A server's instance after a timeout.** The checker's list of promises says that it ends once its other requests are answered (P252).
  That [changed on purpose](../../docs/servers.md#failing-instances), and the checker judges neither rule.
- **Large calls.** `shop` held at 37967446, where a Go function's call with a body over 1 MiB could fail another buyer's request. A tester
  found that, and 464c1537 fixed it.
- **The new rules themselves.** No scenario aims at saturation, weights, an instance that answers only 5xx, or the rights that the busiest site gives
  up. These clusters are too small for planning's periods to grow.
- **The other scenarios,** among them `churn`, `skew`, `grey`, `shop-drains` and `expiry`, for lack of time.
