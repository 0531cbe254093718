# C13: a node whose folder of snapshots was removed stored nothing

**How it showed.** With two nodes, one copy was left for good, and deploys failed.

**Cause.** Only `OpenStore` made the folder.

**Fix.** `Store.Create` makes it again, and syncs its parent.

**Tests.** `TestStoreOutlivesItsFolder`.

**Second reading.** Read the change, and ran the store's tests under the race detector. Nothing was found.
