# J830: a server that might call loopback under both its names failed its deploy

**How it showed.** With `localhost:P` and `127.0.0.1:P` both in `allow_hosts`, the deploy failed with "address already in use". Found by a tester of [J762](bug-j762-hosts-that-share-a-port.md)'s fix. The code before that had it too.

**Cause.** Each name got a route, and both listened at one address.

**Fix.** They share one route. It has the name with the lower of `connection_limits`, so that no limit is lost, or else the name that is listed first.

**Tests.** `TestServerMayCallLoopbackUnderBothItsNames` failed with that error. It and `TestLoopbackUnderBothItsNamesKeepsTheLowerLimit` replace an expected failure that only looked at the routes.

**Cost.** An excuse counts only under the route's name, which a refusal gives. Places are shared with other functions under that name too.

**A tester's try.** Against MariaDB, with limits of 50 and 5 under the two names, the lower one held. The cost showed too, in one run: `background_hosts: [localhost:3306]` stopped excusing once `connection_limits` named only `127.0.0.1:3306`.
That deploy was refused, and the refusal said to list both names.
