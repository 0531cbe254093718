# J973: a hold from a long outage of etcd was never recorded

**How it showed.** `scale 6 --hold 1h` was confirmed without etcd, which came back over two minutes later. After a restart of all nodes the function had no instances. Found by a tester.

**Cause.** The node gave up writing the request after two minutes.

**Fix.** It keeps trying for each function's last request.

**Test.** `TestLastScaleRequestIsRecordedAfterAnOutageOfAnyLength`, which fails without the fix.

**What is left.** [J978](bug-j978-hold-whose-node-restarts.md).

The tester's case was run again on real nodes, and held.
