# A function's record outgrew etcd's limit at its eighth publish

**How it showed.** With a manifest of 250 KiB and 60 KiB of state in each snapshot, the eighth publish failed with "request is too large". Found by reading etcd's limits.

**Cause.** The record holds up to five revisions, and etcd takes 1.5 MiB in one request. Only the manifests were budgeted. A snapshot's state may be 256 KiB, which is 342 in JSON.

| Option | |
|---|---|
| Raise etcd's limit | Not ours to raise in an external etcd |
| A fifth of the limit for each revision | About 280 KiB, which refuses a state that is within its own limit |
| A key for each revision | No bound of this kind, but every read, guard and peer's copy must then join several keys, and 0.2 could read none during an upgrade |
| **A third for each, and fewer spares** | Chosen |

**Fix** (`catalog/size.go`). Three revisions must be kept: both sides of a split, and the one that a rollback returns to. So one may take 448 KiB, and a larger one is refused at its own publish, with both parts' sizes.
Where the record would pass 1,504 KiB, spare revisions are let go, the oldest first. Revisions of up to about 280 KiB lose none.

**Limit.** A manifest of 256 KiB leaves 144 for the state, and the largest state leaves 106 for the manifest. Larger revisions that 0.2 stored still open and serve.

**Tests.** `TestLargestRevisionsNeverOutgrowTheirRecord`, `TestRevisionThatWouldLeaveNoRoomForLaterOnesIsRefusedAtOnce`.
