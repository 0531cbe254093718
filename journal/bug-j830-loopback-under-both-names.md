# J830: a server that may call loopback under both its names fails its deploy (open)

**How it showed.** With `localhost:P` and `127.0.0.1:P` both in `allow_hosts`, the deploy failed with "address already in use". Found by a tester of [J762](bug-j762-hosts-that-share-a-port.md)'s fix. The code before that had it too.

**Cause,** by reading. Each name gets a route, and both listen at one address.

**Why it is open.** No fix was tried, for lack of time. One route would have to answer to both names in `connection_limits` and in the excuses. Either name alone lets the server call both.

**Test.** `TestLoopbackUnderBothItsNamesNeedsOneListener`, an expected failure. It looks at the routes, and deploys nothing.
