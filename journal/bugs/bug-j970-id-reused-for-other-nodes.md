# J970: `scale --id` reported an earlier request's result for other nodes

**How it showed.** The same id and count with other `--nodes` reported ready, and started nothing there. A tester saw it once.

**Cause.** Only the function and the count were compared with the record.

**Fix.** The nodes are compared too, in any order.

**Test.** `TestScaleRequestsIDDoesNotAnswerForOtherNodes`, which fails without the fix.

Another tester ran the fix on real nodes, and did not break it.
