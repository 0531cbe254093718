# J1046: `status` exits with 0, and names no trouble, while a full external etcd refuses every change

Found at a219218a by a model testing the operator's tools from outside.

**How it showed.** Start etcd with `--quota-backend-bytes=2000000`, and three nodes with `--etcd`. Deploy twice, and set a secret
of 16,000 bytes until that fails. `forktree rollback` now fails with "database space exceeded", and `forktree status` exits with
0. Restart a node. It can only forward requests, which `status` says, and yet it exits with 0 again. 2 runs of 2, and one more in
which another client filled etcd. There deploys and `token revoke` failed too, and a stop took its whole 30 s. With the default
quota the rollback works.

**Promise.** `status` lists what is wrong with a cluster, and exits with 1 if it needs attention. A full external etcd needs its
operator.

**Cause.** `status` only reads from etcd, which a full one still allows, and asks for no alarms. The exit code in
`internal/cli/status.go` also leaves out nodes that are `Unconfirmed`.

**Fix.** `status` asks an external etcd for its alarms, and fails if it is full.

**Test.** `TestStatusFailsWhileAnExternalEtcdIsFull`.
