# J775: `status` counted a copy that its node could not open

**How it showed.** Root had put the snapshots back, so the nodes' user could not read them. `status` exited 0 while `rollback` failed, and no log gave the reason. Found by a tester of the operator's tools.

**Cause.** The check at start withdrew only a copy that was corrupt or missing. After any other error the copy stayed among those still being read, which count.

**Fix.** The check is tried three times, a second apart. Then the copy is withdrawn, with the error in the log. [J777](bug-j777-copy-on-a-failed-disk.md) does so at once for a lack of permission. Its file is not deleted to make room.

**Test.** `TestCopyThatCannotBeOpenedAfterARestartStopsCounting`. The case that first showed it was run again on real nodes, and passed.

**Cost.** A copy that could not be opened for those seconds counts again only once it is rebuilt, or the node restarts.

**Second reading.** A tester made both holders' files unreadable for 8 s on real nodes. `status` then exited with 1 and named the revision. Once the files were readable they counted again with no restart, and a rollback worked.
The check at start was only read. The new test passed eight times.
