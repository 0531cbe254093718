# J1505: `set --min` warns that a minimum cannot be met, and advises lowering a busy function's quota, though it is met at once

Open. Found at 675cce2a by a model checking the promises from outside. Three nodes have `--room 3`. Buyers keep nine instances of
`checkout` busy, which has `min: 1` and no hold. `forktree set reports --min 3`, for a function of the same priority, prints:

    warning: reports's min cannot be met: it asks for 3 instances, and other functions (checkout) leave it room for 0 of the fleet's 9;
    lower their quotas with `forktree set`, or add nodes

The three instances are ready within a second, in room that `checkout` had: 2 of 2 runs, and one more with a higher priority for the busy
function. So the operator is told the opposite of what the command did to the sale. With no buyers there is no warning.

**Promise.** The warning is for a `min` that does not fit (docs/releasing.md). A minimum takes room from any demand (docs/planner.md).

**Cause,** by reading. `census.capacity` (internal/control/api/shortfall.go) takes other functions "to keep what they have unless their
priority is lower". The planner lets them keep only their minimums and holds. The warnings for windows go by the same count.
