# J1505: `set --min` warns that a minimum cannot be met, and advises lowering a busy function's quota, though it is met at once

**Found by** a model checking the promises from outside, at 675cce2a.

**How it showed.** Buyers kept `checkout` in all nine places. `forktree set reports --min 3` said that other functions left it room
for 0. The three instances were ready within a second.

**Cause.** A command asks the nodes only about its own function, so the others' holds were unknown, and all their instances were
taken to be held. Each other function was also left a last instance, which the planner does not do.

**Fix.** If a minimum seems not to fit, the nodes are asked about all functions. Only minimums and holds are then counted.

**Test.** `TestOnlyOthersMinimumsAndHoldsAreSaidToKeepRoomFromAMinimum`.

**Cost.** One more round of questions to the nodes, in a full fleet.
