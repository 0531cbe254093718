# J2280: a rollback goes untried if etcd stalls for 2 s as it begins

Found by a model running the tests of rollbacks on busy cores. `TestRollbackIsRefusedIfAClonesHookFailsWithASecretsPresentFile` failed once: etcd gave no
answer for about 10 s, and the rollback was then recorded, though the old code rejects the secret.

**Cause.** `tryUnprovenSecrets` gave up if the node could not catch up within 2 s, and left it to the change to fail. But that waits 15 s.

**Fix.** The trial goes by the catalog that the node has. That can still lack a value which was set through another node just before the stall.

**Cost.** Without etcd, such a rollback makes its trial before it fails.

**Test.** `TestRollbackIsTriedThoughEtcdStallsAsItBegins`.
