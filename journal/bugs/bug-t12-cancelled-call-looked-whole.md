# T12: a cancelled call came back as a whole 200

**Found by.** A model testing Go functions and their calls from outside.

**How it showed.** Another buyer's request timed out beside a timer's call. The callee saw its context end and returned, the timer got 200,
and 14 of 20 orders were never saved.

**Cause.** The timer's call was taken for the open request's. The node then cancelled it in the callee alone, and passed on the answer.

**Fix.** Only a call that the request is known to wait for is hung up on, and its answer is replaced by `caller_out_of_time`. See [Whose
call is it](../decisions/whose-call.md).

**Test.** `TestTheAnswerOfACallThatWasHungUpOnIsDropped` and `TestATimeoutEndsTheCallsThatItsRequestWaitsForAndNoOthers`.

**Cost.** A server's call with no request id is no longer hung up on by the node.
