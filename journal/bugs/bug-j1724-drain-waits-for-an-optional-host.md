# J1724: at a full quota, `node drain` waits for a host that the server starts without

Open. Found by a model testing the fixes from outside. It is a regression. A server with `quota: 1` reports its start to a host, and
ignores a failure. That host goes down. `node drain` has not ended after 45 s, though a successor would start. At 675cce2a the drain
ends, and another node serves. `node stop` is the way round.

**Promise.** A draining node hands over its rights, and its instances get successors.

**Cause.** Since e5c7d43e, `drain.unreachableHost` takes every host that answered the revision's start for one that a start needs.

**Why it stays.** Only a start tells a needed host from an optional one, and there is no right for it. A drain that waits and says
why is better than [a function with no instance](bug-j1580-drain-ends-the-only-rights-instance.md).
`TestDrainAtAFullQuotaDoesNotWaitForAnOptionalHost` is an expected failure.
