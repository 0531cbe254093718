# Whose call is it

**Problem.** [Calls](calls.md) took their time and their marks from the requests that their instance had open. That guess refused a flush
hook's calls, cancelled a timer's, and let rehearsed orders be charged. Models testing from outside found eight such bugs.

**Decision.** A guess may still choose a call's priority, depth and trace, which cost at most time. What can lose or falsify work needs proof.

| For ending a call | |
|---|---|
| Guess, but leave overdue requests out | A timer's call that is open at a timeout is still cancelled. Not built |
| Never end one; leave it to the program | The simplest, but a handler in `http.Get` would wait for a stalled callee, against the documents. Not built |
| Take a trace as proof | Requests share traces, so an answered one's call would end with another. Not built |
| **The request's id, or the handler's own goroutine** | Chosen. A Go context needs no help from the node, so `context.WithoutCancel` works |

| For marks | |
|---|---|
| Remember rehearsed requests for a while | It fails through a queue and in a new instance, and needs a bound. Not built |
| A member of `tracestate` | Many programs pass on only `traceparent`. Not built |
| **Sign the request's id and the trace's id** | Chosen. It needs no state, and costs a real request no hash |

Signed traces bring two dangers. A buyer could replay one, so a gateway drops it from a request that has no pass. And the node's own guess
could give one to a timer's real call, so a call that is not marked never inherits one. The signatures do not expire, because a rehearsed
order may lie in a queue for any time.

**A wrong guess.** A signed trace was at first proof for ever. But a loop inherits the trace of the request that began it, so
[real orders were marked](../bugs/bug-j1341-loop-keeps-rehearsed-trace.md). Only what a program copies by its own choice is full proof.
