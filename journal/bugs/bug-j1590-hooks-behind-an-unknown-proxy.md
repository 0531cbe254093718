# J1590: a server behind an unknown proxy gets a hook too often, or none after a restart

Open. Found by the model that fixed [J1023](bug-j1023-no-hook-after-a-restart-behind-a-proxy.md), of which this is the rest.

**How it shows.** With nginx under another name and four workers, the one server behind it gets each hook four times.

**Cause.** The node knows five proxies by name. Any other program on the port, such as Apache, may run the function's code and act on a
hook that it also passes on. Nothing outside shows whether it does, and a worker that misses its hook is the worse fault.

**Test.** `TestServerBehindAnUnknownProxyGetsItsHookOnce` is the expected failure.
