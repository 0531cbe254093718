# J976: a deleted function's scale-out came back at its next deploy

**How it showed.** The [promise checker](../measurements/promise-checks.md) saw a scale-out reported as failed after 32.7 s, where P42 allows 30. Its function had been deleted and deployed again. A tester repeated it with 120 ms of delay.

**Cause.** An order that was on its way as a member heard of the delete was kept, and the member echoed its scale-out to the next function's planner.

**Fix.** A member keeps no scale-out for a function that it does not have.

**Test.** `TestOrderThatComesAfterADeleteLeavesNoScaleOutForTheNextFunction`, which failed before.

The tester's case was run again on real nodes, and held.
