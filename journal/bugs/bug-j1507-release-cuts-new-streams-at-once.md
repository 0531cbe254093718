# J1507: a release at a full quota waits 30 s for streams, and then cuts all that began meanwhile, with no grace

Open. Found at 675cce2a by a model checking the promises from outside. Three nodes run a Node.js server with `min: 4` and `quota: 4`.
Clients open about seven event streams a second, and each ends by itself after 10 s. Deploy a new revision. The old replicas go on taking
streams for 30 s. Each is then retired, and all its streams are cut at once, some within 0.1 s of their head. In 4 of 4 runs, 68 to 83 of
216 to 282 streams were cut, with starts of 0 to 5 s and no fault. With `quota: 24`, none of 60 was. The checker's `shop-long-drains`
showed it first.

**Promise.** Streams go on for `stream_grace` at a release, and with no right to spare for "up to 30 s" (docs/streams.md). That holds only
for those which were open when the release began. Under steady traffic the wait saves none: as many are cut as if there were no grace.

**Cause,** by reading. `Remixer` (internal/plan/pool/remix.go) keeps the old instance in service during the wait, and
`StreamsHadTheirTime` counts from the start of the release. `makeWayForSuccessors` then cuts streams of any age. The wait is deliberate,
since no successor can start meanwhile, so the manual may be what has to change.

**What was tried** (8bc67be7, 03856b18). Up to half of the instances waited for their streams out of service. That refused buyers when the load
rose (J1921) or nodes were full (J1922), and was undone. `TestStreamThatBeginsDuringAReleaseAtAFullQuotaGetsItsGrace` is an expected failure.
