# J342: a file whose name is not UTF-8 failed the deploy

**How it showed.** A server that had written `caf\xe9` was refused with "the name is not a plain relative path", or in an image's root with "no such file or directory".

**Cause.** `fs.ValidPath` asks for UTF-8, and JSON replaced the bytes in the list of files that each clone copies.

**Fix.** The first check looks only at the path's steps. Such a name is written in quotes; other names are stored as before.

**Test.** `TestClonesKeepFilesWhoseNamesAreNotUTF8`.

**Cost.** None for other servers. By reading, an earlier release cannot start clones of such a snapshot.

**Second reading.** Only read. A path begins with a slash, so none is taken for a quoted one; no fault was found.
