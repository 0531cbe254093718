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

**Fix.** The mark is provisional while the former value is still valid, that is, while the revision that had the traffic is on a
former value too. The revision tries the new value. If its own start fails with that, or takes 20 s longer than usual, the mark is
taken back. A replica that tries a value does not serve if its start lacks data.

**What failed.** The first fix left a secret unmarked while any attempt at a snapshot had failed. That missed a rollback in the
seconds before the first failure, and blamed the secret for an outage of a host that only the other revision reads.

**Cost.** An outage of the revision's own hosts still ends the trial: from outside, a wrong address or password looks the same. The
former value is valid then, and `secret list` names it. A revision whose value an earlier rotation has replaced has nothing to
return to, so a rollback to it fails like one to any revision that cannot start, and can be undone.

**Tests.** `TestRollbackJustAfterABadSecretKeepsTheFormerValue`, `TestAnotherRevisionsFailureKeepsNoRollbackFromTheNewSecret`,
`TestRevisionReturnsOnlyToAFormerSecretThatIsStillValid` and `TestRollbackDuringAnOutageServesWithItsDataOrNotAtAll`.
