# K59: a node refused a confirmed token, and a token's own revocation was cut off

**Found by** a model that read the tests which had been eased after failures.

**How it showed.** 02b32fb5 had the tests step around both. They repeat on real nodes. One that is paused during `token create`
answers "it has no such token" as it wakes. One that is paused while a token revokes itself closes the call with no answer.

**Cause.** A node asked etcd whether a token that it knew was still valid, but refused an unknown one from its cache alone. And the
guard ends every open call of a revoked token, the revocation included.

**Fix.** Before a node refuses an unknown token, it catches up with etcd or most members. A call that revokes its own token is no
longer ended by that. The three tests have their first form again, with a single `status` after the rolling upgrade.

**Tests.** `TestNodeThatMissedATokensCreationAcceptsIt` and `TestTokenThatRevokesItselfLearnsTheOutcomeThoughANodeIsSlow` failed before.

**Cost.** A wrong token of the right length is refused some 20 ms later, 0.5 s later without etcd, and after 3 s on a node that is
cut off, which still goes by its cache. However many come, a node asks one question at a time for them, and 50 a second at most.
