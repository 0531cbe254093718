# R20: a forwarded stream hung when its node froze

**Found.** By a model testing a request's way from outside.

**How it showed.** 6 of 8 event streams were open and silent 45 s after the freeze.

**Cause.** Once a reply's head had come, the mesh held that the peer owed nothing, and did not ping it.

**Fix.** A peer owes signs of life while a body of its is open, so the link ends after 2 s of silence.

**Test.** `TestBodyFromAFrozenPeerIsAborted`.

**Cost.** A quiet link with an open stream is now pinged from both ends.
