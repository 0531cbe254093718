# J261: a cloned server could spoil its siblings' image

**How it showed.** A clone took its userfaultfd out of the anchor, unregistered its heap and read pages that had not come. The kernel put zeros in the node's image. When the chunk came, the node found them and dropped the image, which killed the other clones that needed it. None of them read the zeros.

**Cause.** A page that exists too early was always taken for one that others may have read. That is so for WebAssembly's clones. A server's are let in only to chunks that have come.

**Fix.** In an image that a server has been given, the chunk overwrites such a page. Filtering the clone's `ioctl` would not do: it can also `read` a fork's event, and close the child's descriptor.

**Test.** `TestCloneThatTampersWithItsUserfaultfdHarmsNoSibling`.

**Cost and limits.** None. The clone that tampers still reads zeros itself.

**Second reading.** Ran its test, and read for other ways into the image: filling by the clone's own userfaultfd makes only private pages, and a huge page of zeros is mended page by page. Nothing found.
