# R3: an upload that the server read steadily got 504

**Found.** By a model testing a request's way from outside.

**How it showed.** 3 MB that were read at 100 KB a second failed after 10 s.

**Cause.** `timeout` began when the last bytes went into the kernel's buffers.

**Fix.** While it is the function's turn, the watchdog looks every 100 ms at what is unread: the sockets' queues, or HTTP/2's
window. A change starts the time again, also at the entry node (`kindMoved`).

**Test.** `TestRequestRunsOnceAndEachHalfIsWholeOnEveryWay`, `TestTimeoutRunsFromWhenTheFunctionLastRead`,
`TestCallWhoseBodyIsStillBeingReadDoesNotTimeOut`.

**Left.** A request that travels whole is timed from its arrival.
