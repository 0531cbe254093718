# J1844: after `deploy --traffic 0` with a new secret, the revision that has all the traffic can start no instance

Found by a model testing the operator's tools from outside. Revision 1 exits if its key under `secret_env` is not of its API. The
operator sets a key of the new API. The rotation fails, and revision 1 still scales with the former key. Then revision 2, which takes the
new one, is deployed with `--traffic 0`. Now `scale shop 6` fails and adds no instance, also after `rollback`. Without that deploy it
succeeds. Setting the former key again mends it.

**Promise.** If a rotation fails, the old revision stays. `deploy --traffic 0` lets you try a revision before buyers do. docs/servers.md
does state the rule that causes this: a revision "whose value another revision has replaced" starts with the present value.

**Cause.** `HeldSecrets.ReplacedBy` marks the value as replaced for good in the main revision too, though other code made that start and the
main revision's own has failed. [J1843](bug-j1843-rollback-trusts-another-revisions-secret.md) rests on the same assumption.

**Fix.** A revision that keeps traffic only tries a value that another has started with, and returns to its own if that start fails.

**Test.** `TestSecretThatOnlyNewerCodeTakesStopsNoOlderRevision`.

**Cost.** Its new instances fail until that trial has, for at most 20 s more than a start.
