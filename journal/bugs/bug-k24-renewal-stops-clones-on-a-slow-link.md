# K24: a renewal stopped clones before their successor had come (open for releases)

**Found by.** A model that reread the faults which had been called unfixable.

**Seen.** By reading: a copy of over 40 s left a node with nothing to sell from.

**Cause.** A renewal had the limit of a release, though it withdraws nothing.

**Fix.** Running clones of an earlier snapshot of the main revision go on until they are replaced, unless they hold a former secret.

**Test.** `TestSlowCopyStopsTheClonesOfAReleaseButNotOfARenewal`.

**Cost, and what is left.** [Releases on slow links](bug-j161-slow-releases-refuse-buyers.md) are held to one revision at a time, and
still refuse buyers if one copy takes nearly 40 s.
