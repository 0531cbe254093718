# J262: a clone got root's view of `kallsyms` and `pagemap`

**Cause.** CRIU opens a clone's files as root, and a few of `/proc` that anybody may open show addresses if root opened them.

**Fix.** A server that holds `kallsyms`, `modules`, `iomem`, `ioports` or a `pagemap` at its checkpoint is refused, with the file's name. So is such a stored snapshot.

**Test.** `TestFileThatWouldShowRootsViewOfTheKernelIsRefused`. `TestClonesKeepFilesOfEveryKindThatTheirParentHeld` holds other files of `/proc`, and has read `kallsyms` and closed it.

**Cost and limits.** It is a list, made from what we know of the kernel, and a later one may add to it. Allowing only known files would refuse harmless servers, which keep all kinds open for their metrics.

**Second reading.** Held each of 82 files of `/proc` that a server can open, and compared them in a clone with the same opened anew. The list lacked three kinds: `keys` showed root's keys, a process's `stack` its kernel stack, and `bus/pci` all of each device's configuration. They are now refused too.

**Third reading.** The test was run and passed; its new case only adds to it. The list was only read.
