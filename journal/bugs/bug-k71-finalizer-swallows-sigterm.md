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

## Scripts, and `python -I`

A variable cannot reach those. But a server imports the module `signal` to set its handler. So each replica sees a copy of that module which ends in the
agent, mounted over every Python's in `/usr`, `/usr/local` and `/opt`. A virtual environment uses the same file.

**Tests.** `TestSIGTERMWithinAFinalizerEndsAPythonServerThatTakesNoAgent`, whose four cases failed before, and
`TestSIGTERMWithinAFinalizerEndsAPythonServerInAnImage`.

**Cost.** A replica's start lists those folders, and Python compiles that one module afresh. A replica cannot replace the file.

## A program's own hook

The agent now stands between Python and a handler of SIGTERM, and puts its hook back in front as that handler raises. `signal` and `getsignal` still return the
program's handlers. An audit hook was rejected, since it would run at each `id` and `open`. So was a subclass for `sys`, since much code takes `type(sys)` for the type of modules.

**Tests.** `TestSIGTERMWithinAFinalizerEndsAPythonServerWithItsOwnHook`, whose two cases failed before, and `TestPythonServerSeesItsOwnHandlerOfSIGTERM`.
Outside a node, the agent was also run under each Python from 3.8 to 3.13.

**Cost.** A traceback from such a handler has a line or two more.

## What is left

Open for Python before 3.8, which has no hook, and for a Python elsewhere that a replica's script starts. The one way in that does not depend on where
Python lies is its environment. That was built, and undone because it broke scripts (J1363, above). `TestSIGTERMWithinAFinalizerEndsAPythonFromElsewhere` is the expected failure.
