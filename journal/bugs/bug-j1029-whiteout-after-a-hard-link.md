# J1029: a container image's deleted file is still there if the layer that deletes it has made a hard link to it

Found by a model testing programs and connectors from outside.

**How it showed.** One layer has the file `www/prices`. The next has `old/prices`, a hard link to that, and then `www/.wh.prices`. The server can read both names. If
`old/prices` is a copy, the first name is gone. The layers were written by hand, and no builder is known to write such a one.

**The promise.** A container image's files are as its layers say, but for the listed differences and refusals.

**Cause.** `Tree.place` (internal/runtime/process/rootfs/layer.go) notes the present layer in the file's node, which all its names share. `Tree.add` spares from a
whiteout whatever is of the present layer.

**Fix.** A hard link's layer is noted for its name, and not for the file.

**Test.** `TestHardLinkDoesNotKeepAFilesFormerName`.
