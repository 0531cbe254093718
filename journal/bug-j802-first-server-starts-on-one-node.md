# J802: a minimum that fills the quota can start on too few nodes (open)

**How it shows.** With `min` and `quota` both 8 and four idle nodes, the first server that they had seen ran all its instances on the deploying node, in seven runs of seven. `scale 8 --nodes` with all four then fails, and says why.
Later servers did so in none of seven runs, and in two of eight on crowded cores. Found by a tester of [J700's fix](bug-j700-every-node-named-beside-a-full-minimum.md).

**Cause,** by logs and reading. The other nodes report the function only after their first trial of CRIU, which takes about a second. By then the minimum is complete, and with no spare right no instance can move.

**Why it is open.** The planner would have to hold a minimum back for nodes that may never report the function, which delays every such deploy. That was not tried. Keep `quota` above `min`, and instances can move.

**Test.** `TestMinimumThatFillsTheQuotaStartsOnNodesThatReportItLate`, an expected failure.
