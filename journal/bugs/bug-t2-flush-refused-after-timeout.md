# T2: after a timeout, a flush hook's calls were refused

**Found by.** A model testing Go functions and their calls from outside.

**How it showed.** One request slept past `timeout` and `grace`. The hook's calls got `caller_out_of_time`, and 20 of 20 confirmed orders
were lost.

**Cause.** The overdue request stayed open, so every call with no header was taken for that request's.

**Fix.** A request that is out of time counts only for a call that has its id. See [Whose call is it](../decisions/whose-call.md).

**Test.** `TestARequestsTimeoutEndsOnlyTheCallsThatItIsKnownToWaitFor`.

**Cost.** A handler that ignores its context can go on calling after its timeout, as on a normal server.
