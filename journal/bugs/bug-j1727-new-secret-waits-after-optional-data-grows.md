# J1727: replicas get no new secret once optional data that they read under TLS has grown

Found by a model testing the fixes from outside. It is a regression, though docs/cloning.md states the rule. A replica reads
banners under TLS as it starts, and can do without them. They grow from 20 to 30 KB. `secret set` succeeds, but 45 s later the
function has the old password, and the events have `republish-failed`. No call has failed. At 675cce2a the new password arrives.

**Promise.** Any program runs correctly as replicas, and a new value for `secret_env` publishes a new revision.

**Cause.** Since 388f5ac7, `Record.Doubts` doubts a replica's unread answers if they have grown by a third, even far beyond the size
of an error. `judge` then refuses any server that starts without the host.

**Fix.** A replica's answers are not doubted for growing, if they had over 2 KiB.

**Cost.** An error page that is longer than such data passes. Optional data that shrinks by a quarter still needs `forktree snapshot`.

**Test.** `TestAnswersThatCannotBeReadAreDoubtedOnceTheyChange`.
