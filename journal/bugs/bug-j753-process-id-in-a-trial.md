# J753: a false warning for a loop whose URL has the process id

**How it showed.** Found by a tester of recent fixes. A loop that pushed to a URL with `os.Getpid()` was said to call only on some of its rounds.

**Cause.** [J604](bug-j604-two-false-warnings.md) gave a trial one name, but each round still drew a process id.

**Fix.** A trial that has that name has one process id too.

**Test.** `TestCallThatNamesItsInstanceIsTheSameInEachRound` has the case, seen to fail.

**Cost.** None.

**Second reading.** A tester read the fix and ran its test 12 times on busy processors, but made no such deploy. It found nothing. The test only gained a case.
