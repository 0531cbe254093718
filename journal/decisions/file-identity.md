# When a clone's file is not the parent's

An outside user's Python server kept one SQLite connection in WAL mode from start-up, and opened another for each request. Within one clone, committed rows vanished:
counts of 2 and 1, where a normal server gave 2 and 2. A JVM was granted a lock that it already held. Our probe had compared inode numbers, and we had written the new
device number down as harmless.

## Device numbers

A POSIX lock does not hold against its own process. So SQLite and Java keep a table of their files, by device and inode number. In a clone the second connection
did not find the first, took itself for the last, and removed the log.

| Option | |
|---|---|
| Give the clone's tmpfs the parent's number | The kernel picks it, and no two file systems on a machine share one |
| Answer `stat` from the node, by seccomp | Reaches every program, but each call would wait for the node. Not built |
| Refuse every server that holds a database or a lock | Refuses ordinary code |
| **Replace `stat` in the preloaded library, and refuse where that does not reach** | Built |

The numbers shown are constants from the top of the range. The parent's own would not do: the kernel soon gives them to another file system, perhaps in the same clone.
CRIU loads the library too, and at first could no longer find its mounts, so root is shown the kernel's numbers.

## CRIU drops locks on mapped files

The check that we added, which compares a trial clone's locks with the parent's, then refused that same server. CRIU 3.17 restores a lock, maps the file, and closes the
descriptor that it mapped, which releases the lock. Without the one on `-shm`, another process that opens the database resets that file under the first. An open file description's lock
could be taken from outside, but would hold against its own process. So the node has the stopped process call `fcntl` again, by ptrace. Only processes with POSIX locks pay for that.

## What the parent wrote in an image

It reaches clones as part of the lower layer, where a first write makes a copy. That split hard links, left read-only mappings with the old contents, and made renaming a folder fail.
Redirects mend the last. For the others, clones start with copies. Copying everything would end the laziness of an unpacked web archive, so above a bound only linked files and those in use are
copied, and the deploy warns.

An offset in a folder means something else in a rebuilt one, in `/tmp` as well. Nothing can translate it, so the deploy compares the remaining names in the parent and a trial clone.

A rename out of an image's `/tmp` still fails. As part of the overlay, `/tmp` would get the bound above, and its sockets the wrong names.
