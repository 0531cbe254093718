# F13: behind nginx, a hook reached one worker of Node's cluster

**Seen.** 40 of 60 answers had the old price, after a deploy with no warning.

**Cause.** Hand-over to another process was tested only at the manifest's port.

**Fix.** With a hook, the deploy connects to each listener behind the port, TCP or Unix, and is refused if another process gets the connection. The proxy picks the way, so the node cannot aim a hook there.

**Test.** `TestHookBehindAProxyReachesEveryWorkerOrIsRefused`, also with one process behind the proxy, and with the workers on the port as the error advises.

**Cost, and what is left.** A pool that is fed by pipes is still not seen.

**Second reading.** Ran the reproduction, which ends in a refusal whose advice the test follows, and read the probe. Nothing further found.
