# J1363: the Python agent hid a script's default for PYTHONPATH

**Found by** a model testing [K71's fix](bug-k71-finalizer-swallows-sigterm.md) from outside, before any release had it. A start script said
`PYTHONPATH=${PYTHONPATH:-vendor}`, and a handler imported from there. The deploy passed, and that handler gave 502.

**Cause.** The fix set the variable for every replica. It fell back only if the deploy's replica then ended at once, which a late import does not cause.

**Fix.** Only a command that is itself a Python program gets the entry, and the agent takes it out of the environment before the program
runs. The fallback and its mark in the snapshot are gone.

**Cost.** A replica that a script starts does without the agent, so K71 stays open for it.

**Test.** `TestReplicaSeesThePYTHONPATHThatItWasGiven`.
