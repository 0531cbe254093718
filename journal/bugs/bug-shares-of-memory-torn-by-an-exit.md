# A child that ended during a reading of memory counted twice

**Seen.** Once in CI, in `TestChildDoesNotCountAsACopyOfItsParent`: a clone of about 124 MB was replaced for having 186.

**Cause.** The warden reads each process's share of its pages in turn. If a child is read while it shares them with its parent (62 MB) and
then exits, the parent is read with all of them (124 MB). Near the limit one reading replaces a clone. Elsewhere it made the node
set memory aside that nobody used.

**Fix.** After the shares, each process's size is read again, and it counts for no more than that. So one that has exited or has run
another program adds next to nothing, and such a torn reading errs low, until the next look 200 ms later. A fork during the reading already did.
Wanting two high readings was rejected: it delays a replacement that is due, and a server that forks all the time tears two in a row.

**Test.** `TestPagesCountOnceThoughAChildEndsWhileTheyAreRead` ends the child after each of the reads, in both orders.
