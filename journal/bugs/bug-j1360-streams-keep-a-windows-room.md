# J1360: an equal's streams keep a window's room for all of their `stream_grace`

Found at 0632ee54 by a model trying to break the fixes. It came with the fix of [N4](bug-n4-an-equal-cut-streams-at-once.md).

**How it showed.** Three nodes with `--room 2` run two Node.js servers of one priority. `feed` has `stream_grace: 10m` and
`concurrency: 1`. Eight clients with requests of 300 ms give it five replicas, and each gets an event stream. Add a window of 4
instances for `shop`, 40 s ahead. It is accepted with no warning, opens with 1 instance, and still has 1 after 35 s. `status` then
names the shortfall, but also says "shop: 5 at once (0.2 s)". 2 runs of 2. With `stream_grace: 5s`, or at a219218a, it opens with 4.

**Promise.** A confirmed window has its instances from its opening, and takes room from an equal's demand.

**Cause.** `yieldStreams` in `internal/plan/instances` cuts streams only if the allotment is `Outranked`, which `Site.take` sets only
for a higher priority. Room is cleared 30 s ahead whatever the grace, while `keptFrom` now counts that room as available. By reading,
a `min` waits in the same way.

**Fix.** A `min` or a window takes its room from streams at once, as a higher priority does.

**Test.** `TestOnlyAnEqualsMinimumOutranksStreams`.
