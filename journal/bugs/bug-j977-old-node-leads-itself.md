# J977: an old node that comes back can stay a second lead

**How it showed.** A node of 1cf09d3, alone in its site, came back after a function that it cannot read had been deployed. It answered 429 for a function that it can read, and `status` called the fleet split.
Found by a tester of [J946](bug-j946-old-node-became-lead.md)'s fix, three times in three. The code before that fix did not have it.

**Cause.** Upgraded nodes rank it last, and it ranks itself first. With no upgraded node in its site, neither lead hears of the other.

**Not built.** The old node's rule cannot be changed, so upgraded planners would have to serve two leads at once.

**Closed by a refusal,** with [J975](bug-j975-site-of-mostly-old-nodes.md) and by the same tests: such a node [is kept out](../decisions/versions.md). J946's ranking of old nodes went with it.
