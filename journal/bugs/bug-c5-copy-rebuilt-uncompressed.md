# C5: a lost copy was rebuilt uncompressed

**How it showed.** A copy of 58 MB could not be rebuilt on empty disks of 73 MB.

**Cause.** An idle image drops its compressed payloads. Its plain chunks were written as they were, into space claimed for compressed ones.

**Fix.** `Writer.Add` compresses a plain chunk again, and uses the result if it has the hash in the seal. That covers chunks from the node's image, a peer's image and a patch.

Two neighbours were mended with it (`depot/salvage.go`). A node that rebuilds a damaged copy keeps its intact chunks, fetches only the rest, and offers what it has meanwhile. So copies that are
damaged in different chunks make a whole one, though not if a file's head is damaged. And on a full disk a damaged copy is removed to make room only once the whole snapshot has been seen to arrive.

**Tests.** `TestCopyFromPlainChunksIsAsSmallAsTheFirst`, `TestCopiesThatAreDamagedInDifferentChunksMakeAWholeOne`, `TestDamagedCopyMakesRoomOnlyForOneThatCanBeHad`.

**Cost.** A repair from plain chunks compresses them. One on a full disk fetches the snapshot twice.

**Second reading.** Read the change, and ran the store's tests under the race detector. Nothing was found.
