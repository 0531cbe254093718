# J1507: a release at a full quota waits 30 s for streams, and then cuts all that began meanwhile, with no grace

Found at 675cce2a by a model checking the promises from outside. Three nodes run a Node.js server with `min: 4` and `quota: 4`.
Clients open about seven event streams a second, and each ends by itself after 10 s. Deploy a new revision. The old replicas go on taking
streams for 30 s. Each is then retired, and all its streams are cut at once, some within 0.1 s of their head. In 4 of 4 runs, 68 to 83 of
216 to 282 streams were cut, with starts of 0 to 5 s and no fault. With `quota: 24`, none of 60 was. The checker's `shop-long-drains`
showed it first.

**Promise.** Streams go on for `stream_grace` at a release, and with no right to spare for "up to 30 s" (docs/streams.md). That holds only
for those which were open when the release began. Under steady traffic the wait saves none: as many are cut as if there were no grace.

**Cause,** by reading. `Remixer` (internal/plan/pool/remix.go) keeps the old instance in service during the wait, and
`StreamsHadTheirTime` counts from the start of the release. `makeWayForSuccessors` then cuts streams of any age.

**Fix.** If half of the instances can carry the load, and a stream begins in the first 5 s, up to half are retired 3 s into the release, and wait for their streams out of service. Their time
counts from their youngest stream. The others follow once the first successors serve. Streams that end by themselves now shorten the release too.

**Tests.** `TestStreamsThatKeepComingOutlastAReleaseAtAFullQuota` on real nodes, which had 17 streams cut before and none after, and
`TestStreamThatBeginsDuringAReleaseAtAFullQuotaGetsItsGrace`.

**Cost.** Such a release runs on half of the instances for up to two graces, a minute at most. A surge in that time finds only those.

Open where the load needs more than half of the instances, as any does at a quota of 1, and on a node whose first new stream comes after those 5 s. They then serve through the wait, as before. Nothing shows that a
request will be a stream, so an instance that serves takes new ones. To give those their grace, it would have to refuse requests for as long.
`TestYoungStreamGetsItsGraceThoughTheLoadNeedsEveryInstance` is the expected failure.
