# Container images

Test bed: one 32-core VM, shared with other work, at load averages of 30 to 130. The images were made from Debian 12's packages.

## A clone reads a tenth of its image

A server's folder is part of the snapshot's code, which must be whole and unpacked before a node's first clone. We counted, in chunks of 64 KiB, what
servers read of their images:

| MiB | Files | Read by the parent | Read by trial clones | Index |
|---|---|---|---|---|
| Tomcat | 269 | 60 | 19 | 0.2 |
| Next.js | 178 | 56 | 25 | 0.2 |
| Express | 149 | 52 | 26 | 0.2 |
| Django | 84 | 26 | 10 | 0.6 |
| nginx and PHP | 131 | 20 | 11 | 0.2 |

Four designs were weighed. Only the last was built, so the reasons against the others rest on that table.

1. **All files in the code.** A lazy clone waits for 6 to 14 times what it needs, and every node holds the files twice.
2. **Whole files that were read in the code, and the rest later.** The two that matter most, `node` and the JDK's `modules`, are the largest, and are only mapped in part.
3. **An EROFS image on a loop device.** No fault leaves the kernel, but a chunk that has not come reads as zeros. It would suit full forks only.
4. **The contents in the snapshot's memory, served by FUSE.** Storing, verifying and copying did not change, and a read waits as a page fault does.

The price is one trip to the node for each name and page, once for all its clones, and a second copy of what was read in the page cache.
`BenchmarkImageAgainstFolder`, ms to a Python clone's first answer from a whole image, mean of 20 taken in turn:

| | A node's first clone | Later ones |
|---|---|---|
| Folder | 76 | 74 |
| Image | 114 | 80 |

What only the parent read was first sent right after the hot chunks. That went when nodes began to pull chunks by priority. Making it hot would
double or triple what a lazy clone waits for, mostly with code that runs once at start-up.

## Whose root

CRIU runs as root in the clone's namespaces. With the image as their root it would read the image's `/etc/ld.so.preload` and libraries. So the jail stays as it was,
and the server alone is confined to `/image` by `chroot`. Three things then needed mending: CRIU binds a Unix socket's name from its own root, it cannot
find what inotify watches on an overlay without a path to search, and SQLite stopped writing to a database whose inode number had changed.

What the parent writes is applied as one more layer. A clone then starts with an empty overlay, and an unpacked web archive travels as lazily as the rest.

## Root

A user namespace would give an image a root of its own. But CRIU restores process numbers, which needs privileges in the namespace that owns them; we did not try to nest both.
The machine's root with few capabilities, as Docker gives, would end "a user for each function". So root's place is taken by the function's user.

Apache, nginx and PHP-FPM notice that, and carry on. A script that ran `chown` without looking did not. Such calls now succeed and do nothing, by a seccomp rule.
CRIU puts a clone's filter on before it gives up root, so the rule must let through calls that name the user itself, or **clones would stay root**.

## A daemon was missing from clones

nginx with PHP-FPM answered 502 in every clone. PHP-FPM had become a daemon, and so the warden's child, and CRIU saves only the server's descendants. In a container the first
process adopts orphans. It now does here too. That setting does not survive `fork`, so the server starts as a small launcher. A server from a folder gets a warning
instead: one that never waits for strangers would collect zombies.

## Sharing between revisions

Storing each layer once, by its digest, would have needed a second kind of stored object, with its own copies, keys and collection. Instead a deploy publishes
a patch with no edits, and a node finds each chunk by its hash anywhere in the revision that it holds. For that, files lie in the order of their names, and
large ones and one in 128 of the others begin a chunk. After a change to one page of a 297 MB image, each node received 5.4 MB. It saves the network, not memory or disk.
