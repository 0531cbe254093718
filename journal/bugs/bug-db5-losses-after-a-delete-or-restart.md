# DB5: the dashboard's losses were wrong after a delete or a restart

**Found by** a model that used the dashboard in Chromium. A function that was deleted and deployed again lost 41.8%, and the page said 25%.
It also listed a scale-out of "0 of 0". After two restarts, 1,675 losses became 843 without a word.

**Cause.** The history, its caches and the scale-outs went by the function's name alone. "0 of 0" was the request by which a delete ends
holds. The history is in memory, and nothing said when a node's began.

**Fix.** A node drops the steps at the delete, and the caches and an open page start again too. Scale-outs up to the delete are left out.
A node that started within the 15 minutes, and after the function was published, says so, and the page calls its count partial. It does so
for a node that has just joined too. The counts that a restart loses are not brought back.

**What failed.** The first version followed the catalog from the history's own goroutine, and missed a function that the node's loop had not
listed again yet. Its test failed in about one run in four on crowded cores. The loop now does it.

**Test.** `TestDashboardCountsThroughASplitADeleteAndARestart`, on real nodes.
