# X6: the first image of an index was taken, whatever its variant

**Found by** a model checking the product against outside specifications.

**How it showed.** `linux/amd64/v99` served, although plain `linux/amd64` was listed after it.

**Cause.** Every variant satisfied the platform.

**Fix.** The lowest variant is taken, since every node must run what one has pulled.

**Test.** `TestIndexGivesTheImageThatEveryProcessorRuns`.

**Cost, and what failed.** Nothing. A lone image's variant is still not compared with the processors.
