# K12: HAProxy in `mode http` hid an abort from an HTTP/2 client

**Found.** By a model that listed what [an earlier fix](bug-haproxy-ends-cut-streams-cleanly.md) had left.

**How it showed.** HAProxy 2.6 ends an aborted answer cleanly in HTTP/2.

**Cause.** The manual said to use that mode only for HTTP/1.1, but HAProxy takes HTTP/2 in the clear unless it is told not to.

**Fix.** The manual's lines turn that off, so no set-up that it gives hides an abort.

**Test.** `TestManualsLinesForHAProxyAreSafe`.

**Left.** A proxy that is set up otherwise can still hide one, and so can one that is not trusted, in HTTP/1.0. The gateway cannot
see either.

Open for those, and no fix is possible in the gateway. HAProxy hid a reset, a close and a bad chunk alike, so no way of aborting
helps, and the gateway could only keep from streaming. But a proxy that passes TCP on sends the very bytes that a client does.

**Built, and failed.** Every client in HTTP/1.0 was treated like one behind a trusted proxy. An event stream then got an error with
no proxy at all (`TestBodyThatOnlyACloseEndsIsResetIfItFails`), as it would through nginx, whose default is HTTP/1.0. For HTTP/2 in
`mode http` the same cure would end all streams.

`TestAbortShowsBehindAProxyThatIsNotSetUpAsTheManualSays` is an expected failure. It kills a real instance behind real HAProxy, and
shows both cases.

**nginx is not among them.** Version 1.22 with nothing but `proxy_pass` stood before real nodes, and a server cut its answers after 100 bytes, 50 KB
and 6 MB, with and without a length. curl reported all 54 as failed: in HTTP/1.1, in HTTP/2, and reading slowly. nginx takes the gateway's reset for an error.
