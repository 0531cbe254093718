# J2060: a callee's loan waits for long requests in two sites, while a third is idle

Open. Found by a model fixing [J2161](bug-j2161-loan-retires-all-but-one-of-a-min.md).

**How it shows.** A caller's `min` fills several sites, and its callee runs nowhere. The two sites that the lead chooses in turn each retire an
instance that has a long request. Calls fail in every site until one of those ends, though other sites have idle instances.
`TestCalleeBorrowsAnIdlePlaceThoughTwoSitesHaveLongRequests` is the expected failure.

**Cause.** The lead chooses a site by the callee's rights and image, and does not know whether the caller's instances there are idle.

**What was tried.** Letting every site with calls lend at once serves them, but keeps a place of the `min` in each
([J1924](bug-j1924-every-site-borrows-from-a-min.md)). Passing the loan on every 5 s was built too. With a long request in each of six sites it
retired five instances, and 191 of 310 requests that call nothing were refused (J2161). So it passes on once.

**Not tried.** A site could report whether its callers have lingering requests, and the lead could prefer one that has none.
