# A server's secrets, and snapshots at rest

**Problem.** A cloned server could be given a password only in `env`, which left it in etcd and in every stored snapshot in the clear.
[Asking at each use](secrets.md) does not carry over: an unmodified server reads a file or a variable, and mostly once, as it starts.

## Files

They are written once for each snapshot on a node, into the root that its clones share, and replaced by a rename. Writing them for each clone
would add to its start and give nothing more. The parent's root lacks them, so they cannot reach the snapshot.

A file that the parent is given travels in the snapshot. The first design let it follow rotations too. But CRIU opens a file again by its name, and
refuses one whose size has changed: a server that had left it open could not have been cloned after the first rotation. Now only a secret that is
listed both ways follows them, and a deploy refuses it if it is open.

## A new snapshot on rotation

| Option | |
|---|---|
| `secret set` makes it | Its errors would be seen at once. But a client that dies leaves the old value for good, and so does a rollback. |
| Keep each deploy's upload, to deploy it again | A second thing to store twice, as large as the image. |
| **Nodes compare the mark with the catalog, and start the server from the snapshot's own files** | Chosen. It has no state to lose. |

The mark holds the time at which each secret was set, since versions begin again at 1 after a delete. The node that took the snapshot goes first,
because one with a newer processor would make a snapshot that fewer nodes fit. Such a refresh overtakes no command: otherwise `secret set`, followed by `deploy`,
would have had the deploy refused.

## Encryption

Each file has a random key, wrapped by one from the join token. A key file of its own would be a second thing to put on every machine, and the token
already lets its holder fetch any snapshot from a peer. The price is that a new token would have made every copy unreadable, where it used to cost only
the secrets; hence `--former-token-file`.

Only the file is encrypted, chunk by chunk. Encrypting the chunks that travel would have made a snapshot's name depend on a key, and added to every hop of a
copy, which is [short of CPU](small-machines.md) and under TLS already. The chunks' hashes are encrypted with them, or they would confirm a guess.

Reading and verifying 64 MB from the page cache, half of it incompressible, took 14 to 22 ms in the clear and 23 to 46 ms encrypted (`BenchmarkReadStored`, three runs, on a
32-core VM that was heavily shared). A copy from memory pays nothing.

Older copies are written again at a node's start, by the path that writes any copy, so there is a sound file at every step. Changing only the wrapped key in
place would be quicker, but a torn write would lose the copy.
