# D5: `scale --nodes` cancelled a function's `min`, or said ready with nothing on the named node

**How it showed.** With `min: 4`, a hold of 6 on one node and a drain of that node, the function had no instance at all beside five idle nodes.
And `scale 1 --nodes X` said ready while X had none.

**Cause.** A hold that named nodes replaced the floor, whether or not those nodes could run it. One for less than the minimum lost its names instead.

**Fix.** A hold always keeps its names, and is judged by them. Each site reports how many of its named instances are running, could start, or have no place.
The lead places what the running ones leave of the minimum, which includes open windows, anywhere (`plan/fleet/pins.go`). So the instances that made up the minimum
stay until the named ones are ready, and come back when those go. At a full quota they yield only the rights that a named node could use at once.

**Cost.** At a full quota the minimum dipped while a right moved, until [J540](bug-j540-named-nodes-take-a-minimums-instances.md). If demand uses the last right in the same site, such a request failed after its 28 s, until [J180](bug-j180-demand-keeps-a-named-nodes-rights.md).
Reports and plans have new fields; a site whose planner is older behaves as before.

**Test.** `TestMinimumHoldsWhateverNodesARequestNames` draws fleets, minimums and requests in the simulator, and kills a named node. It fails without the fix. The original case was rerun, and passes.

**Second reading.** Run: 1,500 new seeds of its test, and the case that first showed the bug. Those and a reading found nothing.
