# F10: 256 abandoned calls cut a clone off from a healthy host

**Seen.** After 320 calls that the server had given up on, no call to that host connected.

**Cause.** Connections that the server had closed counted against its 256 until the host closed them.

**Fix.** As for [F9](bug-f9-permits-of-silent-hosts.md). A connection that is only half closed is kept.

**Test.** `TestAbandonedCallsDoNotCutACloneOffFromItsHost`.

**Cost, and what is left.** Each open connection is looked at four times a second.

**Second reading.** Ran the reproduction, and a 30 MB upload with a half-close from a dual-stack socket, as Java has, to a host that stalls and answers late. Nothing was cut.
