# E3: CONNECT made HAProxy open a tunnel

**How it showed.** `CONNECT x://shop:80/healthz` got 200. HAProxy then passed the client's bytes on unread, so it could forge `X-Forwarded-For` and any header that the balancer vouches for.

**Cause.** The gateway answered any method, and took the absolute form of a target for this one too.

**Fix.** `CONNECT`, in any spelling, gets 501 before it is routed, and is the last request on its connection. The other way to a tunnel, a 101, was closed already: a function's status must be 200 or more.

**Test.** `TestNothingIsReadAsARequestAfterADoubtfulOne`. The case that first showed it was run again behind HAProxy, and passed.

**Cost.** No function sees `CONNECT`. `TestRequestThatAServerHangsUpOnCostsNoInstance` used it to make Node.js hang up, and now has a server that hangs up on `DELETE`.

**Second reading.** Only read, and its tests run; nothing was found. The changed test checks as much as before, of a Python server in place of Node.js.
