# J2301: on busy cores, a signal within the node now and then kills a cloned server

Found by CI, beside other work.

**How it showed.** `TestWatchedFileChangesOnlyWhenItDoes` could not restore its clone: "its pages cannot be had: not pollable: Unable to
detach 1013: Function not implemented".

**Cause.** The pager waits for a clone's intercepted calls on a seccomp listener, through Go's poller. To poll a listener, the kernel takes a lock,
and it reports `EPOLLERR` if a signal interrupts the wait for that. Go's scheduler signals its own threads all the time. The poller takes the error for a
lasting one, so the pager gave up and had the clone killed, at its restore or at any later `mremap`. A first guess was the userfaultfd, which
reports the same error once it blocks. But "Function not implemented" says that the listener had been closed.

**Fix.** The pager goes on with a duplicate of the descriptor. It also repeats a poll of its own that ends so, which it had taken for "no call waits". By
reading, that could leave a thread waiting; no test showed it.

**Test.** `TestInterceptedCallsAreAnsweredThoughTheNodeGetsSignals`. Without the fix it failed with the same words within a second, in six runs of
six on four cores or more. On two cores it passed.

**Cost.** None until the error comes.
