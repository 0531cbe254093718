# Deleting a function without breaking its quota

**Problem.** A node that is cut off goes on running instances on the rights that it holds. If a delete erased the
ledger, and the name were deployed again, those instances and a whole new quota would run together.

| Option | Why not |
|---|---|
| Erase the function and its parcels in one transaction | The problem above. |
| Refuse to delete until every node answers | In 800 nodes, one is always down. |
| Give each life of a name its own ledger | The new function would be within its quota only by not counting the old instances. |
| **Lower the quota to zero, and leave a tombstone** | Chosen. No other was built. |

Each node stops routing to the function, lets its instances answer what they have, and then burns its rights by the
ordinary path. So an empty ledger means that the instances are gone, and that is what `delete` waits for: 0.23 s on two
nodes (one 32-core VM, shared with other work). Rights on silent nodes count against the next function of that name. If
they exceed its quota, the deploy is refused.

Tombstones stay, so revision numbers never repeat. Stored copies go within seconds, behind the same fence as other
unused copies. If the name is deployed again first, they go after the usual ten minutes.

`TestDelete` found one bug: the new function started an instance with no traffic, because its site's planner remembered
the old one's last request. Planners now forget a deleted name.
