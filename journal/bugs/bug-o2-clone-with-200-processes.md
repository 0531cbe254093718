# O2: a cloned server was killed once it had 200 forked processes

**Found by** a model stressing the fork's memory.

**How it showed.** A server that forks for each request got 220 at once, and all got 502.

**Cause.** All userfaultfds went into one message on the anchor, which carries 253 at most.

**Fix.** They are spread over several. The new messages are sent before the old are dropped, so none is ever loose. The bound is twice
the tasks that a server may have.

**Test.** `TestCloneRunsHundredsOfForkedProcesses`.

**Cost, and what failed.** Nothing below 200.
