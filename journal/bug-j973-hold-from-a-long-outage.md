# J973: a hold from a long outage of etcd was never recorded

**How it showed.** `scale 6 --hold 1h` was confirmed without etcd, which came back over two minutes later. After a restart of all nodes the function had no instances. Found by a tester.

**Cause.** The node gave up writing the request after two minutes.

**Fix.** It keeps trying for each function's last request.

**Test.** `TestLastScaleRequestIsRecordedAfterAnOutageOfAnyLength`, which fails without the fix.

**What is left.** By reading, nobody records it if the node that took it also restarts before etcd is back. The hold then lasts only while some node that knows of it runs.

The tester's case was run again on real nodes, and held.
