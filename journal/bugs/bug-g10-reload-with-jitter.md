# G10: a reload with jitter served the deploy's price

**How it showed.** A 15 s ticker was followed by a random pause. Over 30 s after a change, half of the buyers got the old price.

**Cause.** The catch-up took the pause for background, as in [G2](bug-g2-worker-with-a-ticker.md). It also waited for one pause only, and
for none over 5 s.

**Fix.** It now follows each overdue loop until that is back at a place where the snapshot had it. Pauses that the deploy's trial saw in
many rounds are cut short, however long they are; one that repeats is kept to for a second, and one after a failed call in full. A reload of
what start-up read that comes only on some rounds refuses the deploy.

**Tests.** `TestReloadIsDoneBeforeALifeServesWhateverItsPauses`, `TestReloadOnOnlySomeRoundsIsRefused`.

**Cost and limits.** Lives do not spread their reloads by their jitter. The trial holds calls back, so it does not see a pause that follows
only a call that succeeded; such a pause is waited for once, or cut short if it is beyond the 5 s and within its ticker's period.

**Second reading.** Ran a reload that pauses for 30 s after a call that succeeds: the life served before it had reloaded. Such a pause is
now cut short (`TestReloadIsDoneBeforeALifeServesIfItPausesAfterASuccess`). An ending life still counts it as cut off.

**Third reading.** Ran a loop that sleeps until a time after a call that succeeds. The new rule woke it early, which is [J191](bug-j191-sleep-until-a-time-cut-short.md).
