# H11: a library of 2 MB made the deploying node run out of memory

**How it showed.** The server mapped a file whose 40,000 symbols shared one name of 1 MB.

**Cause.** Package `debug/elf` copies the name for each symbol. It does so for sections too, and unpacks compressed ones.

**Fix.** The node reads the tables itself: at most 64 MB of a section, 256 bytes of a name, and 4 GB of all a server's files.

**Test.** `TestNamesThatAFileRepeatsAreNotCopiedEachTime`; without the fix it takes 2 GB.

**Cost and limits.** What lies beyond those bounds is not examined, and neither is a 32-bit file.

**Second reading.** Ran the reproduction, and read the readers of symbols and of Go's table of functions for unbounded work; nothing found.
