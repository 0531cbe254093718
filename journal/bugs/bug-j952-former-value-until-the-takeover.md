# J952: `secret list` stopped naming a former value that was still in use

**How it showed.** The column was clear 1.5 to 2 s before the last answer with the former password, with a heap of 400 MB. An operator who revoked it then would fail buyers. Found by a tester.

**Cause.** Only the catalog's shares of traffic were looked at. A replaced revision's instances serve until its successor has taken over.

**Fix.** If a kept revision has a former value, the nodes are asked whether it still has an instance.

**Test.** `TestFormerValueIsNamedUntilItsLastInstanceHasEnded`, which fails without the fix.

**Cost.** The list then waits for a silent node as `status` does. It leaves out that node's instances; `status` names the node.

Another tester ran the fix on real nodes, and did not break it.
