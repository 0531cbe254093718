# J455: a server that sheds load was refused with no advice, or not warned of

**Seen.** With toobusy-js, which takes the snapshot's age for lag, the deploy said only that the sample got 503. Reading showed that with no hosts and a young snapshot it would say nothing, if `ready` does not shed.

**Fix.** The refusal says to reset the measure in the hook. The trial clone that is a month ahead also gets the sample, and a 503 warns as a failing `ready` does.
The server is really at risk, so it is not let through. With `toobusy.interval(500)` in its hook it sold rightly.

**Test.** `TestServerThatShedsItsSampleForTheSnapshotsAgeIsToldWhatToDo`.

**Second reading.** Its test was run on the code before the fix: "at once" and "after a day" both fail there, as they should.
