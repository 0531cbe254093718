# K71: a finalizer still swallowed a Python server's SIGTERM

**Found by** CI, where a clone once lost 62 receipts. [The first fix](bug-sigterm-lost-in-a-finalizer.md) stopped aiming the signal at the
moment after a request. A main thread that was in a finalizer for another reason still missed it, ran on, and was killed with all that it held.

**Cause.** Python runs a signal's handler wherever the main thread is. In a finalizer or a weak reference's callback, it prints what the
handler raises and goes on, even after `sys.exit`.

**Fix.** The Python agent sets `sys.unraisablehook`. If the ignored exception came out of a handler of SIGTERM, the agent raises it again in the
frame that the finalizer interrupted, at its next instruction, through a trace function. The handler runs once, and `finally` and `atexit`
run as usual. What a finalizer itself raises is still ignored. Replicas get this part of the agent through `PYTHONPATH`,
if their command is Python itself, gunicorn, uvicorn, flask or waitress-serve. Giving it to every replica [broke start scripts](bug-j1363-agent-hid-a-default-pythonpath.md).

**Rejected, without building it.** A second SIGTERM when the server prints "Exception ignored" needs no agent. But it runs the handler
twice, cannot tell which process printed, and misses a server that redirects its errors.

**Tests.** `TestSIGTERMWithinAFinalizerEndsAPythonServer` holds the main thread in a finalizer, and all six of its cases failed before.
`TestPythonStillIgnoresWhatAFinalizerItselfRaises` guards the other side. Only Python 3.11 was run.

**Cost.** Each Python process of a replica reads one more small file at its start.

**What is left.** Only the first fix protects a process without the agent: Python before 3.8, `python -I`, `-E` or `-S`, a program that sets
its own hook, a replica with any other command, such as a script, and clones of a snapshot from before this change.
`TestSIGTERMWithinAFinalizerEndsAPythonServerThatTakesNoAgent` is the expected failure.
