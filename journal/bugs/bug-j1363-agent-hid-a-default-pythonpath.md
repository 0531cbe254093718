# J1363: a replica loses its script's default for `PYTHONPATH`, and the deploy does not notice

Found at 0632ee54 by a model trying to break the fixes. It came with the fix of [K71](bug-k71-finalizer-swallows-sigterm.md).

**How it showed.** A server's command is a script with `export PYTHONPATH="${PYTHONPATH:-vendor}"` and `exec python3 s.py`. Its
handler of `/buy` imports `vendor/vat.py`. The deploy succeeds, and `/buy` gives 502 `bad_response`. 2 runs of 2. At a219218a, or with
`PYTHONPATH=vendor`, it gives 200.

**Promise.** A server runs unchanged as replicas. No document says that `PYTHONPATH` is set for them.

**Cause.** `launchReplica` now sets the variable. `launchTrialReplica` does without it only if the server ends at once, which misses
any later import.

**Fix.** Only a command that is itself a Python program gets the entry, and the agent takes it out of the environment before the program
runs. The fallback and its mark in the snapshot are gone.

**Cost.** A replica that a script starts does without the agent, so K71 stays open for it.

**Test.** `TestReplicaSeesThePYTHONPATHThatItWasGiven`.
