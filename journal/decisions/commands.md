# Late commands

Test bed: one 32-core VM, shared with other work.

## The problem

A node froze as it received `traffic 2=100`. The client succeeded on another node, a rollback was confirmed, and the first
node woke and applied its copy: 4 trials of 25, and 6 of 6 when the client's close was lost. A rotated secret reverted
likewise. A slow deploy overwrote a newer one, or revived a deleted function. Every write was a sound transaction, and
each node wrote only once. But nothing said when the operator had given the command.

## Options

Only the last was built, so the reasons are arguments.

1. **Never repeat a command on a second node,** as secrets already did. The abandoned copy still lands.
2. **An id.** It stops the second copy, but not a first that comes after its client has given up.
3. **A deadline in the request.** It trusts two clocks, and a node can freeze after it has checked.
4. **The record's revision as a precondition.** Repairs and burnt rights move it, so deploys would fail for no reason. A deleted
   secret has none. And a command that finds nothing to do, such as `traffic 1=100` when 1 has it all, must still shut out an older one.
5. **An id, and the catalog's revision at which the command was given** (`catalog.Command`). Each command writes a key for
   its subject: a function's release, one window, one secret, one node. It is refused if that key is newer than it.

The client asks for the revision in a call of its own, since a node that read it on receipt might do so after the freeze.
`deploy` asks before it builds. That costs one read of etcd. The newest 4,096 keys are kept, and a command older than
the last that was dropped is refused, so nothing grows and no clock is involved.

**The price.** Of two commands that overlap on one subject, the second to arrive fails, even if it began later. A refresh
every minute can therefore keep a slow deploy out. Letting the deploy win would put its older prices over confirmed
ones, without a word. `node drain` and `node resume` now need etcd; a drain on SIGTERM does not.

## Scale requests

These must work without etcd, so they cannot be refused by it. They are ordered instead, and the client now gets the order
before it sends the request. The first version kept the order as a time, raised to pass a mark in etcd. Reading it again
showed a hole: an order taken while etcd was away, on a node whose clock was ahead, passed those that etcd gave out afterwards.
Now etcd counts in the high bits, and clocks decide only among the requests of one outage that have not heard of each other.
Since [J942](../bugs/bug-j942-earlier-scale-undid-a-later-one.md) the count keeps up with the agreed time.

## What the check found

`TestCommandsAreLinearizable` has seven clients give twelve kinds of command, and read. One copy in six comes up to 3 s late,
one answer in six is lost, a node freezes every few seconds, and two clocks are 30 hours off. Plain linearizability would
let a command with an unknown outcome land at any time, which is half of the bug. So such a command must end with the next
one that is confirmed on its subject.

- Its first run, of 1,949 calls, was illegal: a hold of an hour read as ended, a second after it was confirmed. A node that first sees a
  request with its result already recorded judged the hold by its own wall clock, and no other node could correct it. It now counts
  from when it heard, and the word of a node that knew the request while it was open outranks that.
- Lists came from a node's cache, so `revisions` could show the state before a confirmed rollback, and `rollback` chose its target from
  that. This was read in the code, before the check existed. Lists now catch up first, or say that they could not, and the transaction chooses the target.

After that, 954 calls with 119 late copies, 109 lost answers and 10 freezes were legal. With the command taken out of late copies,
the history was illegal 186 calls later.

## Clocks and schedules

`schedule add` dropped windows that had ended a day ago by its node's clock. Never dropping any would fill the 256 places of a function
with a daily on-sale. It now goes by the time that more than half of the members' clocks have reached, and drops nothing if too few answer.
A window [opens by that time too](../bugs/bug-i5-wrong-clock-misses-window.md).

## Rollback

A refresh is a revision, so "the one before" had the same code, and three refreshes pushed out the last good release. A revision now
records the deploy that its code came with, and the way back moves only when the code does. The first version then had no way back for a function
that has only ever been refreshed; `TestRevisions` caught that, and such a function returns to its data before.

## The token

The CLI sent its token to whoever had bound a dead node's loopback port. A signed challenge over plain HTTP can be relayed to a live node, unless it names the
address, which breaks port forwarding. TLS alone on loopback would give every browser a certificate warning. So the port speaks both, and the
commands always use TLS with the pin that the token already held.
