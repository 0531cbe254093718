# J1709: with a lone voter and one stopped member, the upgrade from 0.3 ends all sales

Found by a model testing the fixes from outside. It is a regression. Five nodes of a219218a have one voter. One other node
is drained and stopped, as for a repair. The rest are upgraded as operations.md says, the voter first, with a wait for `/readyz` after each.
Three get ready, and the fourth does not. By then no node runs an instance, every buyer gets 429, and commands say that etcd has no
quorum. The voter's log names the cause. An upgrade to 675cce2a, or one with no member stopped, ends well.

**Promise.** A cluster is upgraded node by node with no request lost. The changelog has no word of this case.

**Cause.** Since 24e306f6, a lone voter with no note in `/dev/shm` is in doubt, and `checkVouchers` then needs every member. 0.3 wrote no note,
so each upgrade is in doubt, with no reboot. A restarted node catches up from the others and answers `/readyz`, but uses no rights.
By reading, rolling reboots do the same.

**Fix.** A disk on which the voter last ran as 0.3 is in doubt only if a note contradicts it. And a lone voter's node keeps its ports
closed while it waits for members, so a rolling reboot stops there, with the others still selling.

**Tests.** `TestLoneVoterIsUpgradedWhileAMemberIsDown` and `TestLoneVoterThatWaitsForAMemberDoesNotOpenOnItsPeersCopy`.

**Cost.** An old disk from before the upgrade, put back after a reboot, waits for only half of the members.
