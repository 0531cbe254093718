# J570: busy workers that pause together were refused

**Seen.** Three workers each asked for `/slow/<a new id>`, for 0.7 s, with a pause of 10 ms. The deploy was refused for a call "between coming to rest and its checkpoint". With one path for all it was refused at times.

**Cause.** The last try may cut a usual call ([J312](bug-j312-usual-and-rare-calls-at-the-checkpoint.md)). But a path with a new id was always rare, and so was any first call after the last request.
And a new connection refused a server that had none at rest, whatever it was for.

**Fix.** A path with an id that the parent has never asked for counts as its pattern; a reload asks for what it has had before. The last try first watches the server for up to 5 s, and allows a new connection if it has just made a usual call.

**Test.** `TestBusyWorkersWithIDsInTheirPathsDeploy`, which failed before. It now lists the host under `repeating_jobs`, since such a server is still refused by chance ([J900](bug-j900-workers-with-random-ids.md)). Workers with numbers, with UUIDs and with one path were run, and deploy.

**Cost.** Up to 5 s for a deploy that comes to its fourth try. Such a server's rare reload can now be cut as it connects, like that of one which never rests ([J390](bug-j390-reload-cut-at-the-checkpoint.md)).

**Third reading.** Run: a server that logs in to Redis every second deployed though its rare reload was cut as it logged in, and its clone had the deploy's price; by reading, it was refused before this fix. One that is only connected was already refused.
It is refused again if start-up made a read there that a trial clone does not make within 20 s (`TestBusyServersRareReloadThatIsCutBeforeItAsksGivesNoOldData`, which failed before). A reload that start-up did not make stays open under J390.
Workers with ids beside a read of start-up's, and one that connects to Redis for each read, still deploy.
