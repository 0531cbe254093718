# C9: `MADV_COLLAPSE` let a clone read pages that had not come

**How it showed.** After that call a lazy clone read 8 MB as zeros. In a whole image a freed page got its old bytes back.

**Cause.** The call maps the image's huge pages with no fault, and the pager's filter let through all that it did not know.

**Fix.** The filter lists the advice that the pager understands. Any other fails with `EINVAL`, as on a kernel that lacks it. Newer system calls were refused already.

**Test.** `TestAdviceOnMemoryShowsNoPageThatHasNotComeOrWasFreed`. The memory fuzzer now gives advice of every number.

**Cost and limits.** `MADV_COLLAPSE` fails on a clone's own memory too. `MADV_HUGEPAGE` works.

**Second reading.** Ran the reproduction and the fuzzer, and read the list of advice; nothing found.
