# C8: one function's host received another function's heap

**How it showed.** A cloned server gave its shared pages to a socket with `vmsplice`, and ended. Its image was overwritten by another function's, and the host then read 4 MB of that.

**Cause.** A lease shows who has a file open or mapped, but not who refers to its pages.

**Fix.** An image that a cloned server has been given is freed and never recycled, so the kernel's own counts protect its pages. Banning calls would have left `MSG_ZEROCOPY`, and whatever comes next.

**Test.** `TestImageThatAServerHasMappedIsNotGivenToAnother`.

**Cost and limits.** The image that takes its place arrives in fresh memory. When [overwriting](../decisions/overwriting.md) was measured, that took 770 ms for 600 MB in place of 139; it was not measured again. WebAssembly's images, and standby images that no clone has used, are overwritten as before.

**Second reading.** Ran the reproduction, and read `Recycle` and `Suits`; nothing found. The fix had eased `TestCloneOfARecycledImageFindsNothingOfItsPredecessor` from 50 ms to 10 s for the last holder of the file to go, and it has 50 ms again.
