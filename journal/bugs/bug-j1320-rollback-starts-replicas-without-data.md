# J1320: after a rotation, a rollback during an outage replaces clones with replicas that have no data

Found by a model trying to break the fixes.

**How it showed.** On three nodes, a cloned server with `secret_env` and `max_age: 1h` loads a blocklist at start-up, and carries
on if that fails. Deploy it twice, set the secret, and wait for the new revision. Stop the list's host, and run `rollback`. It
succeeds, and says that revision 1 "is cloned" and "within its max_age", while its table says "past its max_age". Every answer of
revision 1 came from an empty list: 421 and 356 in two runs. The event of the failed new snapshot says that "the running instances
keep their data". Without the rotation no answer is wrong. a219218a also answers wrongly, some seconds later, as M1 describes.

**The promise.** A new secret during an outage takes no data from a function, and `rollback` says what its revision runs from.

**The cause.** `Function.ClonedAt` is false for a snapshot that holds a replaced secret, so the revision runs as replicas. Only a
start that makes a snapshot is judged against the one before. The command's words know only of age as a reason for replicas.

**Fix.** A replica that stands in for clones because of a replaced secret does not start if one of its calls meets an outage. The
command says that the revision runs as replicas. After 40 s of such an outage, requests are refused.

**Test.** `TestRollbackDuringAnOutageServesWithItsDataOrNotAtAll`.
