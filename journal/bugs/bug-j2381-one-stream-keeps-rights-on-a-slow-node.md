# J2381: one event stream keeps a full quota's rights on a slow node

Found by a model testing a fix from outside.

It is a regression from d11e0a2f, the fix of [J2321](bug-j2321-recalled-rights-wait-for-streams.md).

## How it showed

1. Start three nodes, in one site or in three. Deploy a Node.js server with `quota: 12`, `concurrency: 1`, `deadline: 4s` and `stream_grace: 2s`.
2. Send 46 requests a second of 200 ms each, dealt evenly to the nodes. Each node runs four instances, and no buyer is lost.
3. Keep one event stream open on an instance of the first node.
4. Have that node's instances take 2 s for a request, as with a slow database.

| Run | The slow node's instances after 40 s | Buyers lost from 30 to 70 s |
|---|---|---|
| d11e0a2f, three sites | 4 | 8 to 13% |
| d11e0a2f, one site | 4 | 10 to 11% |
| 4327ddd3, one site | 1 | at most 0.2% |
| a219218a, three sites | 1 | none |

With no stream the slow node also falls to one instance. `status` succeeds throughout, since the quota is full.
The planner's page says that a full quota's rights are taken from slow nodes, and excepts streams since those "would wait out `stream_grace`".
Here three of the four instances have no stream, and the grace is 2 s. The fix's page gives a hop as the cost, and no lost buyer.

## Cause

`Pool.Describe` sets `Tied` if any one instance has a lasting stream, and `survey.summary` does so for the site if any one node is tied.
`census.recall` then takes nothing from the whole site, and `survey.moveRights` nothing from the node. Neither looks at the instances
that have no stream, which a node retires first, nor at `stream_grace`, nor at how long the node has been slow.

**Fix.** Rights are recalled from slow nodes as before, whatever their streams. Only the recalls that save a hop or strand fewer rights spare
streams. The real nodes lose none again.

**Cost.** A slow node's instance with a stream still serves nobody for its `stream_grace`, as in 0.3.

**Test.** `TestSlowNodesGiveUpRightsThoughTheyHaveLastingStreams`, for the lead. The same line of a site's planner was put back, and has no test of its own.
