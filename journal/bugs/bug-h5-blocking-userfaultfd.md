# H5: a clone stayed alive for ever, and kept its node from stopping

**How it showed.** A clone took its userfaultfd from descriptor 3, cleared `O_NONBLOCK` and called `mremap`. Once killed it kept its place.

**Cause.** The flag belongs to all who have the file, so the pager's read waited, and `Pager.Close` waited for that.

**Fix.** `Close` sets the flag again and signals the reading thread, until the read has returned. `RWF_NOWAIT` would be simpler, but only recent kernels allow it on a userfaultfd. The clone must hold the descriptor, or it would read zeros when its node dies.

**Test.** `TestCloneThatMakesItsUserfaultfdBlockStillEnds`.

**Cost and limits.** One more system call for each read. Such a clone stalls itself until its request times out.

**Second reading.** Ran the reproduction, and read the pager for other waits that a clone controls; none outlasts its being killed.
