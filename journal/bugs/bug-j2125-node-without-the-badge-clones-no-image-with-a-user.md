# J2125: a node that lacks `CAP_SYS_PACCT` cannot clone an image with a `User`, and does not say why

Found by a model testing cloned images from outside. It is a regression from [J1600](bug-j1600-namesake-reads-what-a-clone-runs.md)'s fix (0932ada8).
The nodes run as root, with every capability but that one, as in a container or a unit with a list of capabilities. The deploy of a cloned image with a `User`
fails with "starting the server: operation not permitted". At c03f4e22 and a219218a it serves. By reading, such a node also fails to restore
clones of revisions that it served before its upgrade.

**Promise.** cloned-servers.md asks for root and CRIU. No page said that the node needs this capability, and the error did not name it.

**Cause.** `keepBadge` and CRIU's `AmbientCaps` need the capability in the node's own sets. Nothing checked for it.

**What was tried.** At first only the error and the manual named the capability. No process can gain one outside its bounding set, and going on
without any would silently open the clone to the machine's account. The saved group, which needs none, was the earlier way, and had J1600 and J1723.

**Fix.** Any capability serves as the mark if the seccomp filter refuses all that it permits. A node that lacks `CAP_SYS_PACCT` uses `CAP_SYS_CHROOT`,
which it needs to enter an image at all. That permits only `chroot` and `setns`. Nodes need not agree, since each writes its own mark into a checkpoint as it unpacks it.
On three real nodes, snapshots from each kind of node were cloned on the other, and 0.3's after an upgrade of nodes without the capability. The account read none of them.

**Cost.** On such a node only the filter keeps a clone from `chroot`, where the kernel did too. So other nodes keep `CAP_SYS_PACCT`.

**Test.** `TestNodeThatLacksTheCapabilityClonesAnImageWithAUser` fails without the fix. It also checks that the account is kept out, and that those calls are refused.
