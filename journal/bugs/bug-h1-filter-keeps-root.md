# H1: a server's seccomp filter left its clones root

**How it showed.** Under a filter that faked `setresuid`, `setresgid` and `capset`, clones had user 0 and all of the node's capabilities.

**Cause.** CRIU installs a thread's filters before it gives up root, and cannot suspend them under the pager's. Nothing looked at the result.

**Fix.** Looking afterwards is not enough, since a filter can also divert CRIU's code while it is root. So each filter of the server's own is followed along every path, and must allow the calls that CRIU makes after it, whatever their arguments. That is done whenever a snapshot is unpacked, so also for stored ones. Other filters are cloned as before. Then every thread's users, groups, capabilities, `no_new_privs` and filters are checked before it runs. Our first version took the wrong end of CRIU's chain for the warden's filter, and that check caught it.

**Test.** `TestFilterThatWouldLeaveClonesRootIsRefused`, `TestClonesKeepAHarmlessFilterOfTheServers`, `TestFilterIsJudgedForEveryArgumentAndAddress` and `TestThreadWithMoreThanItsRightsIsFound`. A snapshot of 0.1, which has no filter of the warden's, was cloned by hand.

**Cost and limits.** A harmless filter that allows `prctl`, `futex` or `munmap` only with some arguments is refused too. It can be installed in `after_clone`. One file of `/proc` is read for each thread of each clone.

**Second reading.** Ran stacked filters, and found a hole: CRIU adds a later filter with `seccomp` while it is root and under the earlier one, which was not judged for that call. Faking it dropped the later filter from clones, and trapping it hung the restore; neither was seen to leave a clone root. Such a filter is now refused (`TestFilterThatActsOnTheRestoringOfALaterOneIsRefused`).
