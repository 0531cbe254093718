# J803: an old revision's patch outlived `delete`

**How it showed.** A patch file stayed on disk after its function was deleted, until the collection ten minutes after its revision had stopped being kept. Found by a tester of the operator's tools.

**Cause.** A tombstone lists the snapshots of the whole history, but only the patches of kept revisions, since the catalog forgets the others.

**Fix** (`publish/purge.go`). A patch's manifest names the snapshot that it leads to, and it is removed with that one.

**Test.** `TestDeleteRemovesThePatchOfARevisionThatIsNoLongerKept`.

**Cost.** One reading of the head of each file that nothing refers to. The history has 16 revisions, so the files of still older ones wait for the collection, as before.

**Second reading.** A tester refreshed two functions of one program seven times each on three real nodes, under load. Four seconds after one was deleted, its 15 files were gone and the other had all of its own, and could be rolled back.
The name could be deployed again, and deleting both left no file. A deletion during a deploy was only read. The new test passed 20 times.
