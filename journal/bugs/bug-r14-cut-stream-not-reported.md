# R14: a stream that a drain cut left no event

**Found by.** A model testing streams from outside.

**How it showed.** `node drain` of a stream's entry node cut it after `stream_grace`, and no node had a `work_cut_off` event.

**Cause.** The gateway's room for streams had timers of its own, and reported nothing.

**Fix.** Every cut by the room is reported with its reason, in one event for each function and sweep.

**Test.** `TestAStreamThatADrainCutsIsReported`.

**Cost.** None. A stream that loses its lane to another client's request still leaves no event, since a bot could fill the log with those.
