# J2122: in a cloned image with a `User`, `access` says that a running child's `/proc/PID` does not exist

Found by a model testing cloned images from outside. It is a regression from [J1600](bug-j1600-namesake-reads-what-a-clone-runs.md)'s fix (0932ada8).
The image has `User: 4711:4711`. Its Node.js server starts a job, and asks `fs.existsSync('/proc/' + pid)` to learn whether it still runs.
The answer is false, though `stat` and `kill(pid, 0)` succeed. At c03f4e22 and a219218a it is true, as it is now with no `User`, or with group 0.
By reading, PHP's `file_exists("/proc/$pid")` and Python's `os.access` fare alike. A program that checks so would take a live job's lock for stale, or start it twice.

**Promise.** images.md: a `User` is used as it is. servers.md: the one capability has no use.

**Cause.** `access` checks with an empty effective set if the user is not root. The caller then lacks the `CAP_SYS_PACCT` that its child has, so
the `hidepid=2` of the instance's `/proc` hides the child. Group 0 is exempt from `hidepid`. `SECBIT_NO_SETUID_FIXUP` would keep the set.

**Fix.** The parent and its clones have that bit, which outlasts `exec`. Its other effect concerns only a process that is root.

**Test.** `TestImagesCloneFindsItsChildWithAccess`, which fails without the fix.
