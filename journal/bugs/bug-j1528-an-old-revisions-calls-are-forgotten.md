# J1528: a stop just after a release that drops `calls` ends the callee before the old revision, whose orders are lost

Found by a model testing calls from outside. It is a narrow variant of T15. A server sends its orders to a callee 3 s after
SIGTERM. A release drops that callee from `calls`, and all nodes are stopped as soon as `deploy` returns. 20 of 20 confirmed orders
are lost. If the release keeps `calls`, all arrive.

**Promise.** When all nodes stop together, callers end before their callees.

**Cause.** `callGraph` has only the revisions that get traffic, and not those whose instances are still finishing.

**Fix.** The order also follows the `calls` of every outgoing snapshot whose instances may still be finishing.

**Test.** `TestCalleeOutlastsACallerWhoseReleaseHasDroppedIt`.

**Cost.** For a minute or two after a release that turns a call round, the two functions count as a cycle, and end together.
