# H6: clones' files were not counted against the node's memory

**Seen.** Under `--memory-limit-mb 600`, eight clones held 1,200 MB in `/tmp`.

**Cause.** A clone was weighed and watched by its anonymous memory alone.

**Fix.** Both go by `warden.Usage`, which has `/tmp`, an image's changes and shared memory. An image's footprint has the unpacked copy of its code too.

**Test.** `TestClonesFilesCountAsItsMemory`.

**Cost, and what is left.** Fewer such clones fit a node, and files count against `dirty_budget_mb`. A snapshot's state says whether it was weighed with its files. One from before is
counted as it was until it is deployed again.

**Second reading.** Ran the reproduction, and read the budget. Nothing found.
