# R13: a stream or a long request cost a stopping node's instance its grace

**Found by.** A model testing streams from outside.

**How it showed.** A server with `stream_grace: 5m` and one stream was killed after 54 s, with no SIGTERM.

**Cause.** An instance's grace began only after its last request, and the node's limit did not wait for that.

**Fix.** Streams are cut at `--drain-timeout`. Three seconds later each instance's grace begins, whatever requests it has. See [the order of
a stop](../decisions/order-of-a-stop.md).

**Test.** `TestARequestThatOutlastsAStopCostsItsInstanceNoGrace`.

**Cost.** A Go function's request that outlasts `--drain-timeout` fails then, as documented, where it used to get 21 s more.
