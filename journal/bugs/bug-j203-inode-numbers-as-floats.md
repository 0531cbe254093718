# J203: an image's inode numbers were equal as floats

**Showed.** Three files of an image had one inode number in Node.js, whose `fs.stat` gives floats.

**Cause.** The overlay sets the top bit of the lower layer's numbers. From 2^63 on, a float holds only every 2,048th number.

**Fix.** The node's file system shows each number times 2,048, also in listings. Turning `xino` off, as for a folder, would have given an image's files and folders different devices.

**Test.** `TestFilesOfAnImageHaveInodeNumbersThatAFloatTellsApart`.

**Cost.** `image.json` has the field `InodeShift`. A snapshot from before keeps the numbers that its parent saw (see [J151](bug-j151-older-snapshots.md)).

**Second reading.** Only read, and its test run. `stat` and listings show the same numbers, and an older snapshot gets a shift of 0; nothing was found.
