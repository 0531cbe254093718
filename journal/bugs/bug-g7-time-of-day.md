# G7: jobs for a time of day ran in every life

**How it showed.** Two daily jobs opened and closed the box office. From the second day each life ran both, and half of the answers were
wrong. A daily call ran 28 times in a day.

**Cause.** A new life fires each overdue timer once, whatever it stands for.

**Fix.** By refusal. Replaying the days since the snapshot would have to repeat some of a job's effects and leave out others, and nothing
says which. The trial clone's clocks now move by odd amounts. A loop whose timers mostly end on a whole second while their delays vary, or
whose delays vary over hours, keeps a schedule. That, or a known cron library with a timer, refuses the deploy unless `repeating_jobs` lists
it.

**Tests.** `TestJobForATimeOfDayMustBeListed`, `TestRolesAndSchedulesOfLoops`.

**Cost and limits.** A cron library that only reloads must be listed too. Not found (J62): a loop that ticks often and looks at the clock, and one
that sleeps until midnight once and then starts a daily ticker. Their calls still need `background_hosts`.

**Second reading.** Ran robfig/cron, which is refused, and loops that sleep and retry. One that backed off for up to six hours was refused
as a schedule; delays that begin short and only grow no longer are (`TestRolesAndSchedulesOfLoops`). J62 stays open, and includes a plain
daily ticker.
