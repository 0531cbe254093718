# F27: a hook switched off the check of held files

**Showed.** A server of two processes held a SQLite database whose inode number clones cannot get. With an `after_clone` hook the deploy passed, and writes failed.

**Cause.** `start` replaced the trial's `whileStopped`, which did the check, with its own.

**Fix.** It calls both. **Test.** `TestHookLeavesTheCheckOfHeldFilesOn`. It costs nothing.

**Second reading.** Only read. Nothing was found.
