# J341: a named semaphore, or a large temporary file, failed the deploy

**How it showed.** The checkpoint failed with CRIU's "Use link-remap option" for a server that had made a semaphore with `sem_open`, as Python's locks for spawned processes do.
A `TemporaryFile` of over 64 MB failed with "increase limit". Smaller ones, and a heartbeat file such as gunicorn's, worked.

**Cause.** `sem_open` maps a file, links it and removes the first name. CRIU was not allowed to make a link to such a file.

**Fix.** It now is. The link cannot leave the file's own mount, travels with the server's files, and is removed by each restore. Such a file can be opened again, so its locks
are checked as any other's. A deleted file may have 2 GB, within the limit on memory.

**Test.** `TestClonesKeepFilesThatHaveLostOnlyOneOfTheirNames`, `TestClonesKeepTemporaryFilesThatHaveNoName` and `TestFileThatClonesCannotBeGivenFailsTheDeployWithAdvice`.

**Cost and limits.** Each clone copies its deleted files. The deploy still fails, now with advice, for a deleted file that came with the image, and for a `/proc` file
of a thread that has ended, or in an image of a process.

**Second reading.** Run in a folder and in an image, with two clones each: the lost name taken by another file or by a link, its folder removed, a file made with `O_TMPFILE`, and 9 MB of other files. No clone saw another's write or CRIU's link. A folder replaced by a link to `/etc` or to the checkpoint, and links lying in wait under CRIU's names, only failed the deploy. In an image CRIU does follow such a folder at the dump, but its link stays in the server's own root.
