# V1: a rehearsed order's call lost its mark after the answer

**Found by.** A model testing the operator's tools from outside.

**How it showed.** A shop answered, and then called with the request's id. 19 of 19 charges had only `Forktree-Maybe-Rehearsal`.

**Cause.** An id or a trace was looked up among the instance's open requests.

**Fix.** A rehearsed request's id and trace id are signed, so any node can tell from them alone. The SDK no longer overwrites an id that the
program has set. See [Whose call is it](../decisions/whose-call.md).

**Test.** `TestMarksTravelWithOrdersThatAreChargedLater` and `TestACallShowsWhetherItsWorkIsReal`.

**Cost.** A rehearsal's traces do not keep the ids that its file gives them.
