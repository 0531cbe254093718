# K11: a new clone serves the data of its deploy after its overdue reload has failed

**Found by** a model reproducing what the project already admitted.

**How it showed.** Under `max_age: never` a price went from 100 to 200, and its host then answered 503. With a new clone, 78 of 156 answers had 100.

**Cause.** Nothing looked at how a new clone's calls ended.

Open. A fix was built (bab21c9b), and undone.

**What was tried.** Under `max_age: never`, a server's clone ended if it got only outages from a host that had answered the warm-up, and a
replica took its place. 0 of 156 answers then had 100. But the node cannot tell a reload from a heartbeat to the same host. A shop that kept
the contract, and whose data never changes, got no instance while that host was down ([J1728](bug-j1728-failed-heartbeat-stops-all-clones.md)). That is worse than
old data under a setting that accepts any age.

**Test.** `TestCloneWithNoMaxAgeDoesNotServeAfterAFailedReload`, an expected failure.
