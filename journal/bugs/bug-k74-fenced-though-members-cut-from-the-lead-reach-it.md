# K74: fencing powered off a selling node that only members cut from the lead reached

**Found by** the promise checker, as a part of [J7](bug-j7-a-node-that-only-buyers-reach.md).

**How it showed.** Under several cuts at once, a node that still sold was powered off, though a member could reach it.

**Cause.** Before the command, the lead [asked every member](bug-j840-fenced-though-other-sites-reach-it.md) that it could dial. It
heard no others, and did not ask those that it suspected too.

**Fix.** The members that replied are asked which of the others they reach, and pass the question on to those. That repeats until
no new member is found, so a path of any length spares the node.

**Test.** `TestMemberThatIsCutFromTheLeadSpeaksForANodeThroughOthers`.

**Cost.** While some other member is silent, the command starts about a second later. Each member that replied then probes each
silent one once. A member of a219218a passes nothing on. A node to which no path of members leads still looks dead, which is J7.
