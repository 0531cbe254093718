# I6: a function with a limit of 2 connections opened 8

**How it showed.** Another function limited the same host to 12.

**Cause.** The limiter kept one limit for a host, the last caller's, and granted to every waiter under it.

**Fix.** `Acquire` takes the lowest limit for the host among the caller's and those of all revisions in use in the catalog. A deploy warns if another function's differs.

**Tests.** `TestLowestLimitOfAnyFunctionHolds`.

**Cost.** The function with the higher limit now gets the lower. A function that names no limit is still not counted.

**Second reading.** Read the change, and ran the limiter's tests under the race detector. Limits are matched by the host's spelling, so two names of one database are still two hosts.
