# A7: a stopping node hung up on requests within their timeout

**How it showed.** Requests of 45 s that a node had forwarded got a bare EOF, 33 s after SIGTERM.

**Cause.** When its time was up, the node closed its clients' connections before it ended their requests.

**Fix.** It now ends the requests first: it hangs up on its peers, kills its instances, empties its queues and tries nothing again. The clients get 502 with `may_have_run`, or 429, and 2 s to read it.
Waiting out every timeout was rejected, since `--drain-timeout` would then bound nothing.

**Tests.** `TestRequestThatOutlastsAStopGetsAnError`, for a forwarded request and one that runs on the node. The path for a queued one was only read.

**Cost.** Such a stop takes up to 2 s longer.

**Second reading.** Only read. Nothing was found.
