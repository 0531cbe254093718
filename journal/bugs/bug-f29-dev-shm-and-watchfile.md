# F29: `/dev/shm/x` was `/tmp/x`, and `fs.watchFile` fired for nothing

**Seen.** A write to one file changed the other, and each clone's watcher reported a file that nobody had changed.

**Cause.** `/dev/shm` was a link to `/tmp`. A clone's files have a new `ctime`, device and inode number.

**Fix.** Both are folders of one tmpfs, which is packed whole, so they keep one bound and their files' identities. The Node.js agent drops a clone's first event
of a watcher from before the checkpoint, if size, mode and `mtime` are the same.

**Test.** `TestSharedMemoryFolderIsNotTmp` and `TestWatchedFileChangesOnlyWhenItDoes`.

**Cost, and what is left.** A snapshot has `scratch.tar` in place of `tmp.tar`, and nodes from before find themselves unfit for it. A snapshot from before is restored with one folder for both, as it had.

**Second reading.** Ran the reproduction, and a server with inotify watches, a Unix socket and a deleted file in `/dev/shm`. Nothing found. A snapshot from before keeps one folder for both (J151).
