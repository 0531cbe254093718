# J2321: a right that was taken from an instance with streams served nobody for `stream_grace`

Found by a model adding tight quotas to the seeded test of the planners.

**How it showed.** Seeds 195 and 268 lost 18% and 8% of the checkouts with rights and room enough. It takes no fault. On three
real nodes, a server with a quota of 6 had an event stream on each instance. When its buyers all came to one site, two instances
were retired, and 25% of the buyers were refused. Without streams none was.

**Cause.** At a full quota the lead takes rights from running instances, to save a hop or to strand fewer. That pays if an instance
ends at once. One with streams keeps its right for their grace, which may be an hour, and takes no request meanwhile.

**Fix.** A node reports whether an instance has a stream that has lasted 2 s (`Tied`). The lead recalls nothing from such a site,
except from [slow nodes](bug-j2381-one-stream-keeps-rights-on-a-slow-node.md). Downloads do not count, so they leave recalls as they were. A lowered
quota, a request that names nodes and the spreading of rights over two nodes still wait for streams. An older node neither sends
nor reads the field, and behaves as before.

**What failed.** Letting such a site give all but its running instances' rights. It passed on a right that it had only been
promised in the same round, and two sites retired an instance for each other (seed 195).

**Cost.** At a full quota, such a function's requests go on taking the hop to another site, and a lost site may strand more of
its rights. The count of lasting streams is a lower bound: where many short ones end beside a few long ones, a recall may still come.

**Tests.** `TestTightMarketsThatHaveShownBugs` (seeds 195 and 268) and `TestOnlyAStreamThatStaysOpenIsLasting`. The real nodes now lose none.
