# Z5: `build: make` shipped the old output

**Found by.** A model doing a shop's daily work.

**Seen.** A source that was 0.8 s newer than its output was not built again.

**Cause.** The build's copy had times cut to whole seconds.

**Fix.** It keeps exact times and modes.

**Test.** `TestBuildSeesThatASourceIsNewerWithinTheSameSecond`.
