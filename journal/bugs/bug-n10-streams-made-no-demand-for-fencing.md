# N10: streams made no demand for fencing

**Found by** a model testing the planners from outside.

**How it showed.** Two of eight clients were refused a stream for 40 s, and the dead node that had their rights was never fenced.

**Cause.** The fleet's want was the rate times the service time, which leaves streams out.

**Fix.** It counts the instances that streams and slow requests hold, with the usual margin. So instances that are all full ask for
another.

**Tests.** `TestInstancesThatStreamsFillCallForMore`.
