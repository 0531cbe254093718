# J2045: a rollback through a node that cannot run the server skips the trial, and stops the function

Found by a model testing the operator's tools from outside. Three voters run without root, as the package has it, and two more nodes
run servers. Revision 1 cannot start with the present value of its `secret_env`. Through a node with root, `rollback` is refused and changes
nothing. Through a voter it is recorded, and after 30 s says only that other revisions may still run. At 50 s every node answers 429.

**Promise.** docs/servers.md: with no former value to return to, "the command tries the new value first, and changes nothing if that fails".

**Cause.** `Publisher.TrySecrets` runs on the node that took the command. It reports success if that node is unfit, and by reading also
if it cannot load the image. No other node is asked, and nothing says that the trial was left out.

**Fix.** If the node can make no trial, it asks up to three that can run the revision (`TryHere`). If none can, or all are of 0.3, the
command still goes ahead untried.

**Test.** `TestNodeThatCannotRunARevisionHasAnotherTryItsSecrets`.
