# K25: a renewal could publish a snapshot that other nodes cannot clone

**Found by.** A model that wrote renewals, by reading.

**Seen.** It was not seen on a cluster.

**Cause.** Nothing asked whether the renewing node had a later CRIU or other packages.

**Fix.** Before an automatic start of a server is published, all nodes say whether they fit the old snapshot and the new. It fails if
over a quarter fewer fit the new.

**Test.** `TestRenewalThatOtherNodesCouldNotRunIsNotPublished`, with stand-ins for the runtimes.

**Cost, and what is left.** Two calls to each node for a renewal. Renewals can fail halfway through an upgrade of packages.
