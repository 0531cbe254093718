# K15: an earlier `scale` wins over a later, smaller one

Open. Found by a model reading what the project had admitted.

**How it shows.** Two requests are given on either side of a cut, within 2 s or with no agreed time. The larger total holds.

**Cause.** [Nothing but clocks can order them](bug-j965-scale-with-no-agreed-time.md), and a node's own clock may be wrong. No fix was tried beyond those of
that page.

**Test.** `TestLaterAndSmallerScaleAcrossACutWins` is an expected failure.
