# A server that reserved more addresses than the machine has memory could not be restored (closed)

**Showed.** No clone of a minimal ASP.NET Core server started: "Cannot allocate memory".

**Cause.** Its collector reserves a large area with `PROT_NONE`, which the kernel does not count. CRIU maps each private area as writable while it restores it, and
the kernel refuses a writable mapping that is larger than all its memory.

**Fix.** In the checkpoint, each private area of 256 MB or more that cannot be written gets `MAP_NORESERVE`. Smaller ones keep their flags, or they would no longer merge with their neighbours.
Under `vm.overcommit_memory=2` the kernel ignores that flag; that was not run.

**A second fault.** A test that reserved 4 TB was then refused as too large. CRIU reads eight bytes for each page of a mapping, and that counts as the cell's memory.
The room for a checkpoint now includes it, within the same bound of 16 times the limit.

**Test.** `TestServerThatReservesMoreAddressesThanThereIsMemoryIsCloned`. .NET 10 was cloned by hand, once `shared_generators` named `dotnet`.
