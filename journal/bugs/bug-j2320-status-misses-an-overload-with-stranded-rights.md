# J2320: `status` named nothing while too few rights lost a third of the buyers

Found by a model adding tight quotas to the seeded test of the planners.

**How it showed.** A lost site left a function fewer rights than its requests keep busy. In 15 of the first 150 seeds 2 to 35% of
the buyers were still lost after 30 s, and no claim was named. On three real nodes, with 2 of 3 rights left for 2.5 busy instances, 31% were
lost and `status` listed no shortfall.

**Cause.** The lead rounded the busy instances down, so 2.8 on 2 was no shortage. It also went by the rate of the last 200 ms, and
any dip began the 25 s anew.

**Fix.** `demand.Backlog` keeps the work that would be queued, and the claim is short until that is worked off. It is bounded, and
forgotten after 3 s without an excess, so a past spike is not held against a fleet. Only `status` reads the result.

**What failed.** The backlog alone named 13 of those 15. Callers that wait for a callee never offer it more than it carries, so
seed 91 still lost 26% in silence. Once every right in reach is in use, the load is therefore divided by 0.88, as in the advice on
quotas. [J2322](bug-j2322-status-misses-a-shortage-that-comes-and-goes.md) is what is left.

**Cost.** `status` also fails if rights are out of reach and the rest are over 88% busy for 25 s, though nobody may have been refused.

**Tests.** `TestTightMarketsThatHaveShownBugs` (seeds 87 and 91), `TestClaimsAreMetIfThereAreRightsAndNamedIfNot` and
`TestInstancesAreTooFewForAsLongAsTheyFallBehindOnAverage`. The real nodes now name the claim and the stranded right, and name
nothing at half the load.
