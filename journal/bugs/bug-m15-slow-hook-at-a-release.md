# M15: a release of a server with a slow hook stopped most of its clones

**Found by.** A model testing releases and renewals from outside.

**Seen.** With a hook of 8 s and a `min` of 12, only 4 were ready 40 s after a deploy.

**Cause.** Clones were replaced one at a time, whatever that would take.

**Fix.** A node replaces as many at a time as will finish in 15 s. Until the first is ready, the time so far stands for its start time.

**Test.** `TestClonesWithASlowHookAreAllReplacedWithinTheLimit`.

**Cost, and what is left.** Clones that are slow for want of cores now take more of them.
