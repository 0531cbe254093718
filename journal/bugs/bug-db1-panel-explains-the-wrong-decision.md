# DB1: the dashboard explained the wrong decision

**Found by** a model that used the dashboard in Chromium. A few seconds after a fork, its panel gave the disk cache's reason, and named
the node as its own parent. A fork that had since got a stored copy said that no planner had sent it. An open panel kept the old revision's story.

**Cause.** The page took the last event with a reason, and the copy for the disk cache is decided after the fork. It asked for the story only on a click.

**Fix.** It takes the last decision that filled the node's memory, since the image was last dropped. A node with a parent is never said to
have read its own disk. The story is asked for again when the revision or the node's image changes, which costs a request or two.

**Test.** The first case of `TestDashboardSaysOnlyWhatItWasTold`.
