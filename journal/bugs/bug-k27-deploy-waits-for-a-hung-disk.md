# K27: a deploy waited for a hung disk

**Found by** a model reading what the project had admitted.

**How it showed.** By reading. It waited for its own node's disk for ever, and for 15 minutes if every other candidate's hung.

**Cause.** Neither wait looked for progress.

**Fix.** A deploy fails, and names the disk, once no candidate has taken a byte for two minutes, or its own disk has answered no probe for as long.

**Test.** `TestDeployFailsOnceEveryOtherDiskHasLongHung` and `TestDeployFailsOnceItsOwnDiskHasLongHung`.

**Cost and limits.** A sync of over two minutes on every candidate now fails a deploy. The warm instance behind a hung write stays until the disk answers.
