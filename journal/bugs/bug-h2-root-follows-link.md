# H2: CRIU followed a server's link, and gave clones root's file

**How it showed.** A clone held its warden's `/proc/1/mem` open for writing. The name of an open file was a link that led elsewhere at the restore, or a daemon made it one after the checkpoint.

**Cause.** CRIU opens files by name, as root.

**Fix.** While CRIU restores, `/tmp` and an image's root are mounted `nosymfollow`, so the kernel follows none of the server's links, whatever CRIU wants the name for. That covers stored snapshots too. Two kinds of name lead astray with no link, and are refused: a socket's with `..` that leaves the server's folders, and `/proc/N` for a number that is root's in a clone. The second was found by reading. A socket behind a harmless link gets its real path. Strays are killed after the checkpoint.

**Test.** `TestRootFollowsNoLinkOfTheServers`, `TestSocketWhoseNameLeadsOutOfTheServersFoldersIsRefused`, `TestNoStrayRunsWhileTheServersFilesArePacked` and `TestSocketsAndFilesBehindHarmlessLinksAreCloned`.

**Cost and limits.** Descriptors were not compared with the parent's afterwards, until [J263](bug-j263-descriptors-unchecked.md). Sockets' names are checked only at a deploy, and a stored snapshot whose socket lies behind a link in `/tmp` must be deployed again. Root still opens the files of `/proc` that a server holds; see [J262](bug-j262-roots-view-of-the-kernel.md).

**Second reading.** Ran a dozen harmless servers with sockets, pipes, deleted files and watches behind links in `/tmp`, `/dev/shm` and an image, here and on 1cf09d3: none that deployed then fails now, though `getsockname` shows the name without links. The rule for `/proc/N` now has a test, `TestFileOfAProcessThatIsRootsInACloneIsRefused`. By reading, the overlay on `/app` needs no `nosymfollow`, since a server can make no link there.
