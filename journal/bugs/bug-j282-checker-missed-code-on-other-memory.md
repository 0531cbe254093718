# J282: the checker missed one snapshot's code on another's memory

**How it showed.** Since memory files are reused they carry no snapshot's name. The checker saw a mix only while instances of two snapshots shared a file.

**Fix.** When a snapshot's first instance maps a memory file, the checker reads 512 bytes of every 256 KiB of it. At the end it compares them with the stored copies.
A piece that is not that snapshot's, and is another's, breaks `one_snapshot`.

**Test.** `TestCodeOnAnotherSnapshotsMemoryIsCaught`: the older memory whole, in part, and past the new one's end.
A build that gave new clones the old memory file alone was run once on real processes, with the older check taken out. It was caught on three nodes.

**Limits.** It is a sample, taken once, and needs both snapshots stored on the checker's machine.

**Second reading.** Read for false alarms, and its test was run. An overwritten image's old bytes are cleared before any clone gets the file, so a lazy clone on it raises none. Nothing was found.
