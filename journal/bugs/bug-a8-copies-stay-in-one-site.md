# A8: both stored copies stayed in one site

**How it showed.** A deploy while the other sites were out of reach stored both copies in one. They were still there a minute after the others had returned.

**Cause.** `keeper.keep` counted copies, and not sites.

**Fix.** While both listed nodes share a site and another site has a node in service, the first of them offers that a copy, and lists it in place of its neighbour. It tries at least every 10 s. `status` names the revision meanwhile.

**Tests.** `TestCopyMovesToASecondSiteOnceThatAnswers`.

**Cost.** One more copy crosses between sites. While the others are away, each such revision costs a round of probes every 10 s.

**Second reading.** Only read. One of the two holders moves the copy, so they cannot undo each other, and a site whose nodes all drain is no target. Nothing was found.

**A test that it upset.** `TestCrashAtEveryStepOfPublishing` failed once: a node that was set to crash at its next store exited before it was ready. By its log and the code, the last round's copy was being moved to it. Each round now also waits for that move, so that only a deploy sets the crash off.
