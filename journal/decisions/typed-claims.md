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
