# J1560: a node of 0.3 could rewrite a record after a rollback, and drop its outgoing snapshots

**Found by** a model making a test of formats stricter.

**How it showed.** A rollback or a change of traffic added outgoing snapshots to a record that 0.3 had published, and left its format at 3.
A node that went back to 0.3 ran on it, and would have written it back without them.

**Cause.** Only publishes and `set` raised the format.

**Fix.** Whatever notes outgoing snapshots raises it, once no member is older. A renewal checks the members again in its transaction.

**Tests.** `TestNoEarlierFormatCanRewriteWhatThisOneHasAdded`, `TestRollbackOrSetDuringAnUpgradeEndsNoOlderMember`, and with the release itself,
`TestNodeThatGoesBackToTheOldReleaseCannotRewriteANewerRecord`.

**Limit.** In the middle of an upgrade a rollback keeps format 3, and may then work only as it did in 0.3. Raising it would end every old node.
