# Changing a quota without a deploy

**Problem.** A new user needed 57 s to change only a quota, and 82 s to lower a Java function's. Both replaced every instance.

**Floor.** One write to etcd and one watch event for each node: tens of milliseconds. A lowered quota also waits until the lead
can tell which sites are silent, and until the surplus instances have ended.

## What a later deploy does

These were weighed, and only the last was built.

| Rule | Fault |
|---|---|
| The manifest always wins | A pipeline's deploy in mid-sale takes a raised quota back. |
| A set value always wins | An edit of the manifest does nothing, for as long as nobody remembers the `set`. |
| The manifest wins where it has changed the key | An edit from 8 to 10 takes back another person's 64. |
| The same, but a deploy that would lower a raised value is refused | It costs one more command, which the refusal names. |

The record keeps the values in force where they always were, so planners and the ledger did not change. Beside them it keeps the
manifest's own for each key that differs. `set` is refused while older nodes are members, since one would drop those as it burnt a
right.

Two assumptions no longer held. The wait for a lowered quota took a quota to be fixed within a generation, so records now count
adjustments too. And a gateway took a new manifest only with a new revision, so calls would have carried the former priority.

## Figures

Four nodes as processes on one crowded machine, with Node.js replicas and about 200 requests a second. Ten rounds, timing the whole
command.

| Change | Seconds |
|---|---|
| Quota from 2 to 8 | 0.12 to 0.24; a third instance was ready after 0.28 to 0.67 |
| `min`, or priority | 0.10 to 0.22 |
| Quota from 8 to 2, until it holds | 1.72 to 2.04 |

No request got a 5xx. The two instances left by each lowering were ones that ran before. In two of the ten raises, an earlier
instance was gone 2 s later. Both came in the first seconds of load, so the planner was probably moving instances to the busy site;
the events were not kept. With 8 s of load beforehand it did not happen in five rounds.

**Left.** The checks of a deploy that multiply connections by the quota use the manifest's quota, and `set` does not repeat them.
`connection_limits` holds either way.
