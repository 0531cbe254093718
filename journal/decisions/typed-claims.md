# Claims have kinds

A function's need was one number, the largest of its floor, its window and its demand with a reserve. The division could not tell
an idle instance from a waiting buyer ([N12](../bugs/bug-n12-the-reserve-kept-the-checkouts-room.md),
[N15](../bugs/bug-n15-a-hold-starved-its-callee.md), [N5](../bugs/bug-n5-a-window-opened-short.md)).

Each instance of a claim now has a kind: minimum, hold, demand, forecast, headroom or reserve. `plan/allot/rank.go` alone ranks them.

These are the checkouts lost 13 to 18 s after the busiest of three sites died, in the simulator. The chain needs 32 instances, and
the survivors have room for 36.

| Design | Seed 0, replicas | 1, clones | 2, replicas | 3, clones |
|---|---|---|---|---|
| The reserve yields to any need | 18.4% | 17.5% | 34.6% | 0% |
| And a forecast yields to an equal's present demand | 0% | 1.2% | 0% | 0% |

The first guess, that the reserve was the whole cause, was wrong. A callee is sized for the calls that its caller's offered requests
would make. While the caller is short, those calls never come, and their forecast took more of the caller's room.

A callee was at first let take its caller's idle `min` too. That was withdrawn, since a `min` is promised to stay. A callee takes from
a hold only if no other site has room for it, so that a held total dips only in a full fleet.

## With the advised quotas

`forktree-lab bench scenarios/lost-site-chain-6.yaml --standby on` ran seeds 1 to 5 side by side on an otherwise idle machine of 32
cores, three times for each version in turn. These are the per cent lost from 10 to 20 s after the site died.

| | Seeds 1, 4 and 5 | Seed 2 | Seed 3 |
|---|---|---|---|
| a219218a | 0 | 0.96, 0.48, 0.32 | 0.32, 0.80, 0.48 |
| With kinds | 0 | 0.64, 0.16, 0 | 0.48, 0, 0.64 |

Both stay under 1%, since such quotas leave the callees no large reserve. The margin is thin: with quotas of 32, 9 and 9 for 34, 10
and 10, the simulator loses 1.7% over twelve seeds. Moving rights by a smoothed rate made that 1.5%, which is within chance, and was
not kept. The whole shop was not run again.
