# A Go server with a child process could not be checkpointed (closed)

**Showed.** From Go 1.23 on, `os/exec` holds a pidfd for each child, and CRIU 3.17 cannot save one.

**Fix.** In a parent and its clones `pidfd_open` fails with `ENOSYS`, as on a kernel before 5.3. Go tries that call first, and then waits for its children by their numbers.
Python's asyncio and Rust are meant to do the same, and were not run. Replicas keep the call. A program that asks `clone` for a pidfd without that trial is still refused, with CRIU's words for it.

**Not chosen.** `GODEBUG` has no setting for it, and one would help only Go. Making the descriptors anew after a restore needs code in the clone.

**Test.** `TestGoServerWithAChildProcessIsCloned`.
