# J2000: a node that restarts on a full disk runs no cloned server

Found by a model testing the core from outside.

## Steps

1. Run three voters with `--room 0`, and two other nodes that each have one disk for their data folder and their temporary files.
2. Deploy a Node.js server with `clone: true`, and the same as replicas. Fill those two disks. Both functions still sell.
3. Restart the two nodes in turn, with SIGTERM. Each comes back, and passes `/readyz`.

The replicas sell, but every buyer of the cloned server gets 429, for as long as the disks stay full. The nodes log that the shim
"cannot be built (... No space left on device); install gcc". With room on the disks, nobody is refused.

## Promise

docs/promises.md: "Full disks stop deploys, but not sales."

## Cause

Debian's CRIU 3.17 always needs the shim. A node compiles that anew in each process, and `shim.Build` and the compiler write to the
temporary folder, which is usually on the data folder's disk. `canClone` then fails, so the node is unfit, and starts no replica in
a clone's place either. The tests of full disks fill only the data folder's own file system.

## Fix

`shim.Build` gives the compiler a tmpfs that is mounted nowhere, by its descriptor, for its output and its temporary files. Nothing
else that a node needs to run a stored revision writes to the temporary folder.

Test: `TestShimIsBuiltThoughTheTemporaryFolderIsFull`. In the steps above, every buyer is now answered.
