# J390: a reload that the checkpoint cut left clones with the deploy's price (open)

**Seen.** A server with a long poll began a reload at each of its four checkpoints. The deploy passed, and a clone, whose copy of that call failed, served the old price until its next reload.

**Cause.** [J312](bug-j312-usual-and-rare-calls-at-the-checkpoint.md) kept the fourth checkpoint of a server that never rests, whatever it cut. It also lets a call be cut that was made in the last 15 s.

**Fixed in part, by refusal.** The last try fails if a rare call is still open beside the long polls, and no other came in the 5 s before it. That spares workers and polls whose calls all differ.

**Test.** `TestRareReloadThatEveryCheckpointCutsIsRefused`, which failed before. Six workers with ids in their paths, two polls with cursors, and two polls beside a heartbeat were run, and still deploy.

**Cost.** A server that never rests, and whose number of open calls varies, can be refused by chance if each of four tries also comes within 5 s of a rare call.

**Still open** (`TestFrequentReloadThatTheCheckpointCutsGivesNoOldData`). A cut reload that comes every 9 s leaves a new clone with the deploy's data for that long. By reading, so does the last try for a server that rests,
and for a rare reload whose answer is unread or that follows another rare call. Refusing every cut of a usual call is what refused busy polls in J312. There was no time to try having a clone wait for the next such call.

**Second reading.** Run: both tests behave as said, and a harmless long poll beside a 1 s call every 16 s deployed, once. The refusal by chance was only read.
