# J2046: once the node that deployed a server is retired, its rotation never comes if the two holders cannot run it

Found by a model testing the operator's tools from outside. Three voters run without root, as the package has it, and two more nodes
run servers. The one that took the deploy is drained, stopped and removed, as the manual says. Both stored copies can then be on voters.
After `secret set`, such a server sells with the former value for good, though the other node runs its instances. `status` says that the
attempt on a voter "needs root", and exits with 0. With the node left in place, the rotation takes seconds.

**Promise.** docs/servers.md: after `secret set`, "a new revision is published".

**Cause.** `hasTurn` gives a turn only to the snapshot's taker and the holders of its copies, and holders are chosen whether or not they can
run it. By reading, renewals stop in the same way, as does either if the taker is dead or the holders lack the language's runtime.

**Fix.** While the need lasts, every other node that can run the snapshot asks the taker and the holders every 10 s. If one of those
answers and none can run it, the first such node by name has the turn. If two take it, the catalog accepts only one.

**Test.** `TestFirstNodeThatCanRunASnapshotRenewsItIfItsTakerAndHoldersCannot`.
