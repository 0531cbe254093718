# V10: a revoked token's use at the dashboard left no entry

**Found by** a model testing the operator's tools from outside.

**How it showed.** `/dashboard/status` gave 401, and the log had nothing.

**Cause.** The dashboard's guard did not report its refusals.

**Fix.** It does. Each token's reads and changes now have their own rate, since a dashboard that is left open would otherwise use up
the entries of all.

**Test.** `TestAuditLogHasEveryUseOfATokenThatHasEnded`.

**Cost, and what failed.** Nothing.
