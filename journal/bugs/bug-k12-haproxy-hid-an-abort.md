# K12: HAProxy in `mode http` hid an abort from an HTTP/2 client

**Found.** By a model that listed what [an earlier fix](bug-haproxy-ends-cut-streams-cleanly.md) had left.

**How it showed.** HAProxy 2.6 ends an aborted answer cleanly in HTTP/2.

**Cause.** The manual said to use that mode only for HTTP/1.1, but HAProxy takes HTTP/2 in the clear unless it is told not to.

**Fix.** The manual's lines turn that off, so no set-up that it gives hides an abort.

**Test.** `TestManualsLinesForHAProxyAreSafe`.

**Left.** A proxy that is set up otherwise can still hide one, and so can one that is not trusted, in HTTP/1.0. The gateway cannot
see either.

Open for those. HAProxy hid a reset, a close and a bad chunk alike, so no way of aborting helps. An HTTP/1.0 request from an untrusted
proxy looks like a client's, and to hold back all such answers would end streams through nginx, whose default is HTTP/1.0.
`TestAbortShowsInHTTP10BehindAProxyThatIsNotTrusted` is an expected failure.
