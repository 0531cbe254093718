# U7: `status` called a server ready although it could not read a secret

**Found by** a model testing the operator's tools from outside.

**How it showed.** After a change of the join token, one secret was not set again. `status` succeeded, and the server started no instance.

**Cause.** `status` learnt of that only from a start that had failed.

**Fix.** It opens each secret that a revision in use needs, names those that do not open, and leaves their functions out of what a sale would get.

**Test.** `TestStatusFailsWhileASecretIsOfTheFormerJoinToken`.

**Cost and limits.** `secret list` does not mark them.
