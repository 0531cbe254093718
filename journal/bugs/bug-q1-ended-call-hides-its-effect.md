# Q1: a deploy was published, and then failed with only its token's error

**Found by.** A model checking clients' records against the promises.

**Seen.** The error was that of a call that never began, and the new revision had all the traffic.

**Cause.** The guard's reason replaced the call's own error.

**Fix.** A change that had begun keeps its own error, says that it may have taken effect, and adds the reason.

**Test.** `TestChangeThatItsTokenEndsStillSaysHowFarItCame`.
