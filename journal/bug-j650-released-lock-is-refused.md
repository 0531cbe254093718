# J650: a released lock that stays in a global is refused (open)

**Seen.** A server took a lock of redlock's for a migration, released it, and kept the object in a global. The deploy asked for `repeating_ids`.

**Cause.** [J70](bug-j70-ids-from-start-up.md) refuses an id that a library for locks made at start-up, if it can still be reached. A released lock differs from a leader's only in fields that each library names in its own way.

**Not fixed,** for lack of time; nothing was tried. The refusal is kept, since clones that share an owner release each other's locks, which is worse than a line in the manifest.

**Test.** `TestReleasedLockThatStaysInAGlobalNeedsNoExcuse`, an expected failure whose library is an imitation.
