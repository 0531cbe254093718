# I12: a backup that was copied into place was silently not restored

**How it showed.** The backup's folder was copied over each voter's with `cp -a`. The nodes started without a word on the newer state, and purged the restored snapshots.

**Cause.** The highest `data-<n>` counts, and the voter that gave the backup had started again since.

**Fix, by refusal.** A voter does not start on a folder with more than one state, and says how to restore. Its own two, which a crash during a start can leave, are told apart by a file that marks the newer
one until the older is gone. The recipe now says to remove the folders first. Choosing the lower number would be wrong after such a crash.

**Test.** `TestVoterRefusesABackupThatWasCopiedOverItsFolder` fails without the check.

**Cost.** A folder that an older version left in the middle of a start is refused too, and nothing is deleted. By reading, a voter whose own number equals the backup's does not notice; the one that gave the backup does.

**Second reading.** Read for crashes at each step of a start, and run with voters killed at random while they started; none was refused. A backup from a snapshot of the file system, with no restart since, has the voter's own number, so by reading only the nodes' notes ([C12](bug-c12-another-catalog.md)) would object.
