# J730: a bare HTTP connection from start-up fails in clones

**Showed.** Found by a reader of the fix of [J680](bug-j680-redis-py-excused-other-hosts.md), and then run. A Python server that kept an `http.client.HTTPSConnection` to port 443 deployed, and a clone's first call on it failed.
So did one on any port, in the clear or with HTTP named in its handshake.

**Cause.** A deploy excuses HTTP's connections, since their clients expect a host to close an idle one. `http.client` does not look.

**A fix that was undone.** As a request began, Python's agent asked the kernel whether the connection had ended, and if so dropped it, so that `http.client` connected again.
A tester of that fix found that it also dropped a socket which the program had supplied. One that the program had wrapped in TLS was replaced by a plain one, and its token left in the clear, in every clone.

Dropping only the sockets that `http.client` opened itself is not enough. A program may check a certificate or log in on such a connection, and do so again when a call fails, and the agent would hide that failure from it.
The old bug is an error that any host can cause by closing an idle connection, which is the lesser harm.

**Tests.** `TestBareHTTPConnectionFromStartUpIsOpenedAnew` is the expected failure. `TestBareHTTPConnectionIsLeftToAProgramThatConnectsAgain` failed with that fix. The tests of reloads that it had changed are as they were.

**Open.** The program must connect again after an error. A timer that does not is refused. So is such a connection under TLS on another port, with no protocol named, unless the sample uses it.

**Second reading.** A tester ran the undoing on a local cluster. A program with a socket of its own connects again and sends nothing in the clear, and a bare connection that the sample uses is refused.
The tests of reloads are again what they were before the fix. The new tests passed one run, and the expected failure showed. Nothing was found.

**Given up,** after a second attempt that was built and run. It dropped only a socket that `http.client` had opened unasked, as it sent a request. That cured the expected failure, and left alone a socket that the program had supplied or connected, so nothing left in the clear.
But against a host that ties a login to its connection, a program that logs in again after an error was given the answer for guests, with no error. It is right without that fix, and the case "a login" failed too.
That case and the expected failure send the same request on the same kind of connection. They differ only in what they do after an error, and one needs it hidden while the other needs to see it.

**Closed by [the contract](../decisions/clone-contract-servers.md).** With its manifest unchanged the program runs as replicas, and is right. Under `clone:` the connection refuses the deploy, whatever the library. An author who lists its host under `checked_connections` all the same gets the failure; opening it in the `after_clone` hook is right.
`TestProgramsThatMisledTheOldChecks` takes the place of the tests above.
