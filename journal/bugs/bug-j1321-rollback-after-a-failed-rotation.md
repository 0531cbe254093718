# J1321: a rollback after a failed rotation takes the function down, and undoing it does not help

Found by a model trying to break the fixes.

**How it showed.** On three nodes, a server with `secret_env` and `min: 2` exits unless its key is valid. Deploy it twice. Set the
secret to a value that is not valid yet. The rotation fails, and revision 2 serves on. Run `rollback`. It fails after 30 s with
"other revisions may still run", and soon every gateway answers 429. `traffic shop 2=100` then succeeds, but the answers stay 429.
Both of two runs showed it. At a219218a, or without the new value, no request fails.

**The promise.** If the revision for a new secret fails, the old one stays. `docs/servers.md` does say that a revision which gets
traffic starts with the present value, but here the cluster has already seen that value fail, and neither command names it.

**The cause.** `Catalog.redirect`, from the fix of M2 and Q3, marks every rotated secret as replaced in a revision that gains
traffic, whether or not anything has started with the new value. The mark is never taken back, and the second command gives it
to the revision that had been serving.

**Fix.** A change of traffic does not mark a secret as replaced while the function's attempt at a snapshot with its new value has
failed. A rollback in the seconds before that first failure still takes the new value.

**Test.** `TestRollbackDuringAnOutageServesWithItsDataOrNotAtAll`.
