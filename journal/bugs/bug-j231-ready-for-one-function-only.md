# J231: `/readyz` passed on a node that could serve one function and not another

**How it showed.** By reading: a node that is cut off with an instance of one function stays in the balancer, and refuses the buyers of the others.

**Cause.** The check was about the whole node, and one status cannot be right for two functions. If one node can serve only the first and another only the second, to fail both checks stops both sales.

**Fix.** A check can name its functions: `/readyz?function=shop` fails where that one cannot be served. The plain check is as it was.

**Test.** `TestCheckThatNamesAFunctionFailsWhereOnlyOthersCanBeServed`, which failed before.

**Cost.** To gain by it a balancer needs a backend for each function.

**Second reading.** Ran its test and read the change; nothing was found.
