# S6: a Node.js worker's `resourceLimits` had no effect

**Found by** a model testing ordinary servers from outside.

**How it showed.** A runaway job in a worker with a limit of 32 MB ended its instance, and four other requests got 502.

**Cause.** The node gives Node.js its default heap by `--max-old-space-size`, and V8 lets that flag win over a worker's own limit.

**Fix.** A small agent (`agents/heaps.cjs`) withdraws the flag when the first worker with a limit is made. The main thread keeps its heap,
and other workers get the default as their limit. A flag that the program gives itself still wins. Replicas get the agent if their trial
ran Node.js with it, so not under `--permission` or `FORKTREE_KEEP_ALIVE: off`.

**Test.** `TestWorkerOfNodeKeepsItsOwnLimit`.

**What was turned down.** Showing Node.js a cgroup's limit needs no agent. But it then takes at most half of that for its heap, which
would end programs that run today.
