# O1: each refresh made a Go snapshot 100 KB larger

**Found by** a model testing the fork's memory from outside, under stress.

**How it showed.** A function with 20 MB of data and a limit of 36 MB changed one price in each refresh. After 84 its clones crashed,
and the 85th failed.

**Cause.** Each freeze took every partly used span and every arena of bitmaps for good. So the next refresh opened new ones, and left
them nearly empty. The rule for collecting counted only objects, and a collection did not help: a span with one live object was frozen
again at once.

**Fix.** Only a clone shares its pages, so only a clone keeps away from them. Anywhere else the allocator takes back an old span that
has over an eighth free (`reopenSpan`). The arenas stay on Go's own lists until a clone adopts the heap. After 120 refreshes the same
function has 23,168 KB, as after its deploy.

**Test.** `TestRefreshesGrowASnapshotOnlyByWhatTheyKeep`. Without the fix each refresh adds 220 KB, or 320 KB if it collects.

**Cost, and what failed.** A refresh now writes into holes, so its patch can touch more pages; that was not measured. Counting the
waste, and collecting by it, was thought through and not built, since it frees no span that holds a live object. The fix is in the
function's own runtime, so it takes a new deploy.
