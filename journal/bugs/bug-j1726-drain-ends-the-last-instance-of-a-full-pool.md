# J1726: `node drain` ends a function's last instance though its successors fail, if its pool is at the connection limit

Found by a model testing the fixes from outside. It is a regression. A replica's pool fills under load to its
`connection_limits` of 4. A start needs no such connection, but loads prices from another host, which now gives a maintenance page.
The quota is 6. `node drain` says "Drained", and every buyer gets 429. At 675cce2a, or with a limit of 20, the drain waits and buyers
are served.

**Promise.** A draining node keeps its instances until their successors are ready, if the quota allows.

**Cause.** Since e5c7d43e, `drainer.watchPermits` takes an instance to be in the way whenever a successor is late and a host has no
free permit. It does not ask whether any successor has wanted one.

**Fix.** Only a host to which the revision's start connected counts. A drain still waits if a clone's hook opens the pool.

**Test.** `TestDrainKeepsAnInstanceWithPermitsThatNoStartNeeds`.
