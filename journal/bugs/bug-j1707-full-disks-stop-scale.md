# J1707: with full disks, `scale` starts nothing and `node stop --force` is refused

Found by a model testing the fixes from outside. It is a regression. All four nodes' disks are full, and two voters are down.
`forktree scale shop 4`, with the cluster's own token, starts nothing, and after 29 s says only that "no node reported a result by the
deadline". `node stop --force` is refused. With all voters left running, the second and third of three scales fail likewise. At 675cce2a
the instances are ready in 0.4 s.

**Promise.** Scale requests go on while etcd has no quorum. recovery.md: "If no disk takes it, the command scales all the same, says so, and fails."
operations.md now says the opposite.

**Cause.** Since 65816add, `recordBeginning` refuses these calls if neither etcd nor a disk keeps their audit entry, whatever the token. The
refusal's code is `Unavailable`, so `Client.Scale` tries again until its deadline, and drops the reason.

**Fix.** The cluster's own token goes on if nothing has kept its entry in 2 s, as it did before. A named token is still refused, but
with a code that ends the command, and with the remedy.

**Test.** `TestOnlyTheClustersOwnTokenGoesOnThoughNothingKeepsItsEntry`.

**Cost.** Such a change has its entry only in memory until etcd or a disk is back.
