# J330: a lone voter waited for a member that had gone back to an older version

**How it showed.** In a cluster of two, the node that does not vote was put back on 1cf09d3. At its next restart the voter kept its ports closed for good, and asked for that node to be started, though it ran.

**Cause.** [J101](bug-j101-lone-voter-wholly-old.md) waits for each member that has ever vouched, and an older version never does again.

**Fix.** A member whose record has no format is not waited for. The message also says to remove nodes that are gone, since the next restart would wait for them again.

**Test.** `TestLoneVoterDoesNotWaitForAMemberThatWasDowngraded` fails without the fix.

**Cost.** None. Going back to an unreleased version that has formats and no vouching, such as a99c5b9, still needs `--recover-catalog`.

**Second reading.** The test was run, and the change otherwise only read. Each start of this version records its format, so a member that is upgraded again is waited for again; no fault was found.
