# N5: a window opened short

**Found by** a model testing the planners from outside.

**How it showed.** A window of 10 had 6 instances when it opened, beside an equal whose instances took 18 s to stop.

**Cause.** The room that was due counted as need, which takes only an even share from equals and nothing from a higher priority. A
short `--stage` also shortened the clearing.

**Fix.** Room that is due ranks as a minimum, 30 s ahead whatever the stage.

**Tests.** `TestWindowsRoomIsClearedAheadOfAnyDemand`.

**Cost.** Other functions lose that room 20 s sooner.
