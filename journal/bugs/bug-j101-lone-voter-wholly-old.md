# J101: a lone voter whose whole disk is old serves a withdrawn release

**How it showed.** The only voter came back on an old copy of its whole data folder, while no other node ran. It started, and served the release that was current then.
Nodes with newer folders refused it and deleted nothing ([C12](bug-c12-another-catalog.md)).

**Cause.** The node's note of the catalog is as old as the catalog, and nothing on that machine tells this from a restart.

**Fix, in part** (`catalog/vouch.go`). After each start of a lone voter, no node uses the catalog until half of the other members have checked it against their notes, and have written that they have no objection.
So the bug is gone for any command that more than half of them heard, and a release names the nodes that did not. `--recover-catalog` and `--accept-catalog-loss` end the wait. So does the voter's own node, if only its etcd has restarted.

**What is left.** Half of the members that the old folder lists have missed every command since, or have lost their folders too. They vouch for it, and a node that knows better is refused when it comes.

**Why that cannot be closed.** Say the old folder lists the voter and A. A stops, B joins, a release is stored on the voter and B, and both stop. The voter comes back on the old folder, and A starts.
The two now have the very same disks as if the power had failed before B came. Then they must start, with every member present, and they cannot know of B. Waiting for all members and not half would leave that
case as it is, and would let any one dead node keep etcd down. Three voters check their disks against each other.

**Tests.** `TestLoneVoterWhoseWholeDiskIsOldShowsNoWithdrawnRelease` fails without the fix. `TestOperatorsWordLetsALoneVoterGoOn` and `TestLoneVoterWaitsForOnlyHalfOfTheMembers` show the ways on.
The case above was an expected failure until its set-up was refused.

**Cost.** A lone voter that restarts while most other nodes are down stays down until they return, or an operator says so. In a cluster of two, it needs the other. Each node makes one more read for each session,
and one write for each start of the voter. The keys `vouches/` and `vouched` are new; older versions ignore them, and are not waited for.
Four tests had a voter serve from its disk with no member there to check it. Each now has such a member, and asserts what it did before.

**Second reading.** Run with real nodes: `up` on 1, 2 and 6 killed nodes, starts in either order, a dead, removed and returning member, and a restored backup. Only a downgraded member hung the voter ([J330](bug-j330-voter-waits-for-downgraded-member.md)).
By reading, the argument holds for a witness that the old folder does not list, while for one that it lists, waiting for only half is a choice for availability. A folder from before vouching waits for nobody, which the known issue now says.

**Given up, after an attempt that failed.** Waiting for every member was built and run. The expected failure still served the withdrawn release, and in `TestLoneVoterWaitsForOnlyHalfOfTheMembers` one dead node kept the catalog shut, so it was dropped.
That no other rule can work is the argument above, and not a run: the disks are those of a power cut, after which the cluster must start.

**Closed by a refusal** (`catalog/lonevoter.go`). A node that has never been a member does not join a lone voter on another machine, unless it is given `--accept-lone-voter`.
A machine is this one if the voter's address is loopback or one of its own. Asking the voter for its machine's id would see through tunnels, but a voter of 0.2 could not answer.
The case above remains for clusters that had one voter already, for those that name the risk, and for nodes on one machine whose folders are restored apart.
`TestNewNodeRefusesALoneVoterOnAnotherMachine` has each node in a network namespace.

**From one voter to three** (`catalog/voter/recover.go`). That was refused, so the only way was a new cluster. Now two nodes are restarted with three `--voter` flags, then the voter, then the rest.
Each new voter copies the lone one's disk and lists three members in the copy. Raft's own changes of membership were not used, since recovery rests on a log that has none.
The lone voter converts last. If it went first, the others would find one disk of three voters beside two empty ones, which is what the loss of two disks looks like, and is refused.

`TestOneVoterBecomesThree` does that, kills the former lone voter, writes, and restarts all. Five nodes that 0.2 had founded were also upgraded and grown under load, and all 43,185 requests were answered.
Each new voter took 10 s to open, waiting for the lone one, whose own restart took 1.1 s.
