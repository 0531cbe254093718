# J433: a loop of timer functions held each life for its grace

**How it showed.** With gocron's version 2 and its excuse, each ending life waited out its `grace` and reported a timer as cut off. A scale-out took 14 s. A reload that `time.AfterFunc` starts after a delay, and that then sets itself again, did the same.

**Cause.** Such a loop was known by the function that its timer had when `init` ended. Its later rounds have another, which counted as a request's work.

**Fix.** A function's timer is background too if the trial saw it part the rounds of a loop with no request, and it descends from a background loop. gocron sets its timers in a goroutine that descends from none, so it is named.

**Test.** `TestBackgroundLoopsCatchUpAndGoOnAndAreNotWaitedFor`, the case `function after a delay`. gocron was run in [the hunt](../measurements/hunt-go.md).

**Cost.** None measured. The warm-up, which comes before the trial, still waits one `grace` for such a loop. A gocron job by the time of day, which needs the excuse anyway, has no such role, and by the code still counts as cut off.

**Second reading.** Run with gocron 2 and no excuse, through a scale-out and a release in the hunt; otherwise only read. Nothing was found.
