# DB7 to DB14: the dashboard in use

**Found by** a model that used the dashboard of c03f4e22 in Chromium.

| | Seen | Cause | Fix |
|---|---|---|---|
| DB7 | After a release the tree had no edges | An image that a patch completes has no parents | Its parent is whoever sent the patch |
| DB8 | Losses had no cause, and a blocked scale-out was a green "1 of 1" | The planner rewrote what was wanted once demand fell | The page shows [the report's](../decisions/reports.md) findings. The event keeps its figure and names the obstacle |
| DB9 | The median was under 1 ms while buyers waited 141 ms | Refusals counted as latencies | Only answers do |
| DB10 | No key worked | `onkeydown` returned false | A listener |
| DB11 | "No planner has chosen" a dead node | Its record was out of reach | The panel says so |
| DB12 | A tooltip kept a dead node's counts | It was drawn only when the pointer moved | It is drawn with the page |
| DB13 | A tap showed nothing | A finger leaves as it is lifted | Its tooltip stays, and prefers a step with losses |
| DB14 | The banner covered a panel's title, and the selector still changed | A fixed position | The panel moves down, and the selector is off |

The page also tells of a deleted function, stranded quota and a revision that is only in memory. It counts the function's errors as lost, and its text in colour has a contrast of 4.5 or more.

**Tests.** `TestDashboardCanBeUsed`, `TestReportAndRequestLogTellOfARealSale` and `TestAnImageThatAPatchCompletesHasAParent`. The last was seen to fail without its fix.
`TestDashboardWorksOutLossesAndLatenciesAndFitsAPhone` now expects its seven errors among the lost.

**Left.** An instance's own `parent_node` was not changed, so `forktree tree --json` has the patch's sender only as its image's `source`.
