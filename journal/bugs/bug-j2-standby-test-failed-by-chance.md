# J2: the test of a release that overwrites a standby image failed by chance

**How it showed.** `TestNodeKilledWhileAReleaseOverwritesItsStandbyImageServesNoMix` failed in 2 of 13 runs on a quiet machine, waiting for a node to hold part of an image.

**Cause.** The test's fault. In a fleet of one site the second stored copy goes to any node at random. If that was the node under test, it loaded the image from its own disk, and never held a part.

**Fix.** The six nodes are now five and one. The second copy goes to the other site by rule, so the node under test must fetch the release, and the test fails at once if it was chosen all the same. Its waits, link rate, kill and checks are unchanged.

**Test.** The test itself.

**Cost and limits.** None.

**Second reading.** Compared with the old test, and rerun. It is as strict: only the layout changed, and one check was added.
