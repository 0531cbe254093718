# K10: every new clone runs a job that goes by the date again

**Found by** a model reproducing what the project already admitted.

**How it showed.** A payout was due 30 s after a deploy that had no `background_hosts`. With three later clones it ran four times.

**Cause.** A server's trial makes timers due, but runs at the deploy's date.

**What is fixed.** Each clone of a server repeats that trial, at the real date (`process/overdue.go`). Before its hook and any request, a call
to a host that neither `background_hosts` nor `checked_connections` lists is held back. The clone is killed, and a replica takes its right and
room (`dispatch/standin.go`). The payout now runs once. The check ends when the clone first speaks to a listed host: the trial cannot see the
calls that follow an answer, as a reload's does its login, so no author was asked to list those.

**Cost.** A clone that may call an unlisted host waits for rest once more, for 2 s at most, and its hook comes after that.

Open if the job's host is under `background_hosts`, if its call comes after that check, and in Go functions. A job and a reload then differ
only in what the host does with them, and a later call may be the hook's or a request's.

**Test.** `TestReplicaTakesThePlaceOfACloneThatMustNotServe`, and `TestCloneRunsNoJobThatTheDeployDidNotSee`, which ends with the expected failure.
