# F7: a growing clone was killed, and never replaced gracefully

**Seen.** A Node.js server with 150 MB live and a limit of 400 gave 502 every 12 s.

**Cause.** The node replaced a clone by its private memory, but the warden killed it by that plus the snapshot's pages, and so came first. Node.js saw no limit, and collected late.

**Fix.** The warden takes one measure (`warden.Usage`), without the snapshot, and reports it five times a second. The node weighs, grants and replaces by that, at once above nine
tenths of the limit. Node.js gets `--max-old-space-size`.

**Test.** `TestGrowingCloneIsReplacedBeforeItIsKilled` and `TestNodeJSIsToldItsMemoryLimit`.

**Cost, and what is left.** A clone can now have its limit on top of the snapshot, as its cgroup always allowed. One that takes the last tenth within a request is still killed.

**Second reading.** Ran the reproduction, in which no clone needed replacing, and read the meter and the budget. Nothing found.
