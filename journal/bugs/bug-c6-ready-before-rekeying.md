# C6: nodes were ready before the new token opened their copies

**How it showed.** Nodes that were started with `--former-token-file` passed `/readyz`, and were stopped. The new token opened none of their copies, and nothing had warned.

**Cause.** `openStore` encrypted the copies anew in the background, after verifying them all, and said nothing if it was stopped.

**Fix.** The depot does it before it opens, and the node exits if that fails. A damaged copy is warned of and rebuilt. Copies in the clear need no token, and are still encrypted in the background.

**Tests.** `TestFormerKeyIsNotNeededOnceTheDepotIsOpen`, `TestDepotDoesNotOpenWhileACopyNeedsTheFormerKey`. `TestFormerTokenCanBeThrownAwayOnceEveryNodeIsReady` follows the recipe.

**Cost.** That one start takes as long as rewriting the node's copies, and a SIGTERM waits for it. A node with no room for one more copy does not start until it has some.

**Second reading.** Only read. A kill in mid-way leaves the old file, so the next start needs the former token again, and the node was never ready. Nothing was found.
