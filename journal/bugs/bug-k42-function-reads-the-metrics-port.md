# K42: a limited token read all functions' metrics through a function of its own

**Found by.** The threat model admitted it, and a model reproduced it.

**How it showed.** A server with the metrics port in `allow_hosts` read 69 series of a private function.

**Cause.** The node dialled whatever a manifest allowed. The same held for an image's registry, and for a cloud's metadata service.

**Fix.** Each member records the addresses of its metrics port. The relay, Go functions' calls and pulls all pass one screen, which judges
the address that is dialled, so a name or a redirect gains nothing. A metadata address is reached only under its own name, and a limited
token cannot add that name.

Making `allow_hosts` a grant was the other way. It would have stopped every pipeline that adds a payment provider, and a granted name could
still lead anywhere.

**Tests.** `TestNoManifestReachesANodesMetrics`, `TestLinkLocalAddressIsReachedOnlyUnderItsOwnName` and
`TestLimitedTokenAddsNoLinkLocalHost`. No real metadata service was tried.

**Cost.** A function that reads metrics needs a token and the control port. The screen does not know the port of a node that has yet to be
upgraded, an address that a machine gains while its node runs, or a proxy in front of the port.
