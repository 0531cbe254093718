# J380: a deploy dropped work that a loop had claimed

**How it showed.** A loop claimed a job from a host each minute, and completed it 2.5 s later, or in `sdk.OnFlush`. A deploy claimed one or two jobs that it never completed, and said nothing. The release before completed all.

**Cause.** The second fix for [J110](bug-j110-loop-that-reloads-and-sends.md) runs two real rounds in a clone, for 2 s at most, and then killed it.

**Fix.** That clone ends as any life does, with its grace and its flush hooks.

**Test.** `TestDeployFinishesWhatItsRoundsOfALoopTookOn`, which failed before. The loop that sleeps was run by hand.

**Cost.** A deploy or a refresh runs such a loop's last rounds and the flush hooks once more, which may take up to `grace`. The loop that sleeps ran six rounds in all, and two in the release before.

**Second reading.** The test was run and passed. The change was otherwise only read: each wait for the clone's end is bounded by `grace`, and no fault was found.
