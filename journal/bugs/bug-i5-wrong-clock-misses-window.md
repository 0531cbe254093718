# I5: one wrong clock missed a scheduled on-sale

**How it showed.** The lead's clock was an hour behind, and five others were right. 30 s into a window for 12 instances none ran, and `status` was clean.

**Cause.** Each node judged windows by `time.Now`, and only the lead's figure counts.

**Fix.** Package `wallclock`. A node asks eight others for their time, at its start and every 15 s, and moves its belief only as far as more than half of them and itself demand. Between comparisons the time runs on by the monotonic clock, so a jump counts only once others confirm it. Windows, their listed phases and holds use that time, and a node that is overruled says so in its log.

**Test.** `TestWindowOpensThoughTheLeadsClockIsBehind` and `TestOnlyMostClocksMoveTheTime`.

**Cost and limits.** A new protocol on the peer port, which older nodes simply do not answer, and about one handshake every 2 s for each node. A start takes up to a second longer if most members are silent. Two nodes that start with different clocks each keep their own. A node that starts with a wrong clock and reaches too few members goes by it until they answer.

**Second reading.** A node that booted with a wrong clock while half of the members were down kept that time even after its clock was put right, which it did not before this fix. A time that most members never confirmed now yields to the own clock (`TestJumpIsResistedOnlyByATimeThatWasConfirmed`, which failed first).
