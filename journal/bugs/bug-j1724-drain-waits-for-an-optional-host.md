# J1724: at a full quota, `node drain` waits for a host that the server starts without

Open. Found by a model testing the fixes from outside. It is a regression. A server with `quota: 1` reports its start to a host, and
ignores a failure. That host goes down. `node drain` has not ended after 45 s, though a successor would start. At 675cce2a the drain
ends, and another node serves. `node stop` is the way round.

**Promise.** A draining node hands over its rights, and its instances get successors.

**Cause.** Since e5c7d43e, `drain.unreachableHost` takes every host that answered the revision's start for one that a start needs.

**Tried.** Where a host took no connection, the drain had one trial replica started, as a rollback does, and went on if that became
ready. The test's drain then ended. But its server had answered "first 5000" before, and answered "first nothing" after: it starts
without the host, and so without its prices. The drain had replaced the only instance that had the data. The change was dropped.

**Why it stays.** A start does not tell a host that is only told something from one whose data the server does without, which is J1880.
A drain that waits and says why costs time. One that goes on can cost the data, or leave
[a function with no instance](bug-j1580-drain-ends-the-only-rights-instance.md).
`TestDrainAtAFullQuotaDoesNotWaitForAnOptionalHost` is an expected failure.
