# J1000: a node that stopped with an open stream kept its right

**Found by.** A model testing the core from outside.

**How it showed.** With default settings, a node got SIGTERM while its instance had a stream. It exited with that instance's right, so a
function with a quota of 1 stayed down.

**Cause.** The instance ended just after `--drain-timeout`. Rights were passed on once more only if requests had outlasted the three seconds
after that too.

**Fix.** They are passed on whenever the drain has run out of time, with a limit of their own.

**Test.** `TestANodeWhoseDrainEndsAStreamPassesItsRightOn`.

**Cost.** Such a stop may take up to 5 s longer.
