# C11: rot on the disk went unseen while the file was cached

**How it showed.** Bytes of a copy were zeroed beneath the file system. The node verified the copy, and rebuilt nothing.

**Cause.** Verifying read the page cache.

**Fix.** `Store.Verify` syncs the file and drops it from the cache before it opens it. A node that is asked to store a copy that it already has now verifies it too.
`O_DIRECT` was not tried: this way the copy is cached again afterwards, as before.

**Tests.** `TestVerifyingReadsTheDiskAndNotItsCache`, on a loop device.

**Cost.** Each check reads the disk: at a start, every six hours, and when a copy moves. A drive's or a hypervisor's own cache is out of reach.

**Second reading.** Read the change, and ran the store's tests under the race detector. Nothing was found.
