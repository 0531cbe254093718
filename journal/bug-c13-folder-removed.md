# A node whose folder of snapshots was removed stored nothing

**How it showed.** With two nodes, one copy was left for good, and deploys failed.

**Cause.** Only `OpenStore` made the folder.

**Fix.** `Store.Create` makes it again, and syncs its parent.

**Tests.** `TestStoreOutlivesItsFolder`.
