# J730: a bare HTTP connection from start-up failed in clones

**Showed.** Found by reading the fix of [J680](bug-j680-redis-py-excused-other-hosts.md), and then run. A Python server that kept an `http.client.HTTPSConnection` to port 443 deployed, and a clone's first call on it failed.
So did one on any port, in the clear or with HTTP named in its handshake.

**Cause.** A deploy excuses HTTP's connections, since their clients expect a host to close an idle one. `http.client` does not look.

**Fix.** As a request begins, Python's agent asks the kernel whether the connection has ended, and if so drops it. `http.client` then connects again, as it does after `Connection: close`. Nothing is sent twice.

**Test.** `TestBareHTTPConnectionFromStartUpIsOpenedAnew`, whose first three cases failed first. Port 443 was run by hand, before and after.
Its fourth, a timer's reload on such a connection, used to be refused and is now right. So the test of that refusal, and those of a reload that the checkpoint cuts, have clients that may not connect again, with the same checks.

**Cost.** One system call for each request on a kept connection. A connection that its host has closed is opened anew too, where plain Python would raise an error.

**Unchanged.** Under TLS on another port, with no protocol named, the deploy still refuses such a connection unless the sample uses it. A program that speaks HTTP on a socket of its own must connect again itself.

**Second reading.** A tester ran it on a local cluster, before and after. A kept `HTTPSConnection` now answers in clones. One fault came with the fix: it also dropped a socket that the program had wrapped in TLS itself and given to an `HTTPConnection`,
so clones connected again in the clear and sent a token that way. The changed tests have the same checks and pass, and those of cut reloads passed 7 to 21 runs each in their old form too. The new test passed 6 runs.
