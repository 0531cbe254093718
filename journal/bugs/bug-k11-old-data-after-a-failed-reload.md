# K11: a new clone serves the data of its deploy after its overdue reload has failed

**Found by** a model reproducing what the project already admitted.

**How it showed.** Under `max_age: never` a price went from 100 to 200, and its host then answered 503. With a new clone, 78 of 156 answers had 100.

**Cause.** Nothing looked at how a new clone's calls ended.

**What is fixed.** Under `max_age: never`, a server's clone ends if it got only outages from a host in `background_hosts` that had answered the
warm-up. A replica takes its place (`process/overdue.go`, `dispatch/standin.go`). 0 of 156 answers now have 100.

The node cannot tell a source of prices from a collector of metrics, so the replica's start decides. If that fails, the program needs the host,
and no instance starts. If it starts without the host, a clone serves after all. To refuse that one too would take a shop down with its
collector, and to let the replica serve would put no data in the place of old data.

**Cost.** Such a server does not scale out while a host that it needs is down, and does so slowly while one that it does not need is.

Open within a `max_age`, since the author has accepted data of that age, and for a program that starts without its data. It is also open where
the failure cannot be read, as under TLS, and in Go functions. One of those with no `max_age` is refreshed in place, so a replica would lack
what the refreshes brought.

**Test.** `TestReplicaTakesThePlaceOfACloneThatMustNotServe`, and `TestCloneWithNoMaxAgeDoesNotServeAfterAFailedReload`, which ends with the
expected failure.
