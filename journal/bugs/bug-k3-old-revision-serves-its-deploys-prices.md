# K3: a new clone of a revision of 0.2 served its deploy's prices

**Found by.** The project had admitted it, and a model reproduced it across an upgrade.

**Seen.** The reload of a new clone got 503, and the clone served the price of its deploy.

**Cause.** A reload counted as good once its connection was accepted, and such a revision has no `max_age`.

**Fix.** A server's revision of 0.2 with a host in `background_hosts` that `stale_hosts` does not excuse runs as replicas. The check of
its clones' connections is gone. Reading the answers would have missed TLS.

**Test.** `TestServerWithNoStatedAgeThatReloadsDataRunsAsReplicas`, in place of the test of that check. `TestServerThatWasClonedUnaskedNeverServesItsDeploysPriceAgain` upgrades real nodes of 0.2.

**Cost, and what is left.** Such a server starts slowly until it is deployed again with `clone:`.
