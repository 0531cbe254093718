# F5: pages for local callers were open to every buyer

**Seen.** nginx with `allow 127.0.0.1; deny all` gave the page to a buyer from another address.

**Cause.** The node connected to a server from 127.0.0.1.

**Fix.** It connects from 169.254.7.1 (`jail.Peer`), also for `ready` and the hooks. The address is a local route and belongs to no interface, so libraries that make
machine ids from an interface's address still find none. `FORWARDED_ALLOW_IPS` names it for gunicorn and uvicorn, which trusted loopback by default.

**Test.** `TestRequestsDoNotComeFromLoopback`.

**Cost, and what is left.** Snapshots from before get the new peer too. One that trusts only loopback as its proxy sees that address for every client until it is deployed again.
A `ready` path that is kept for loopback now fails the deploy, whose error names the peer. Behind a proxy in the same instance, a server sees loopback, as in any container.

**Second reading.** Ran the reproduction, a reverse lookup of the peer, and Rack 2.2, which took every client for 169.254.7.1, since it trusts only loopback and private addresses. The Ruby agent now has Rack (`TestRackSeesEachClientsAddress`) and Rails trust the peer; of Rails 6.1 only the list of proxies was run. Express and Tomcat were not tried for this, and a server that names loopback itself must add the peer.
