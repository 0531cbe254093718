# K73: a lone voter on an old disk went on although a member knew better

**Found by** a model reading what the project had admitted.

**How it showed.** Half of the members vouched for an old disk, and the one that had seen later commands was refused when it came.

**Cause.** The voter could not tell an old disk from its true one, and [waited for only half](bug-j101-lone-voter-wholly-old.md), so that one dead node would not keep it down.

**Fix.** Before each answer, the voter notes the end of its log in `/dev/shm`, which no copy of a disk includes. A start that does not
find that entry on its disk records a doubt in the catalog. While that is there, every listed member must vouch, fenced ones too.

**What failed.** Waiting for every member at every start let one dead node turn each crash of the voter into an outage. Telling a copy
by its files' inodes and times was considered, and misses a snapshot of the whole volume.

**Tests.** `TestLoneVoterOnAnOldDiskWaitsForTheOneMemberThatKnowsBetter` and `TestLoneVoterNeedsEveryMemberOnceAfterAReboot`.

**Cost and limits.** After its machine reboots, a lone voter needs all members or
`--recover-catalog`. A page of `/dev/shm` stays until the next reboot. If no node that the old disk lists knows better,
[nothing can show the loss](bug-j101-lone-voter-wholly-old.md). A machine that is put back with its memory, or whose folder has since run on
another machine, still waits for only half. So does [a disk of 0.3](bug-j1709-upgrade-with-lone-voter-stops-sales.md) after a reboot.

Open in those three cases, where the promise's assumption does not suffice.
`TestLoneVoterThatIsPutBackWithItsMemoryWaitsForTheOneMemberThatKnowsBetter` is the expected failure.
