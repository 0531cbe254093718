# J631: a child that shares its parent's connection fails in clones

**Seen.** A parent checks its connection before each use, and a forked child uses the same one unchecked while the parent waits. Since [J453](bug-j453-connection-inherited-by-a-child.md) that deploys, and the child's query fails in a clone.

**Cause.** A copy that a child had from a fork was taken for unused, whatever the child had done.

**Fix.** The kernel does not say which process sent a message. So when one comes from a socket that several of the parent's processes hold, the relay holds it back until one of them reads or polls that socket.
If that is a child of another holder, its copy is judged as a connection of its own, as before J453.

**Test.** `TestChildThatUsesAnInheritedConnectionIsRefusedOrAnswered`; the two cases that are now refused failed first.

**Cost.** In a parent such a message waits for up to 50 ms, and all of them for 2 s, after which nothing more is seen. Clones pay nothing. A child that speaks on the connection and checks it too needs a sample that reaches it, or `checked_connections`.

**Open.** A child that first speaks in a clone has done just what the idle child of J453 has, which must deploy, so no deploy can tell them apart. That is the test's expected failure.
It gets a failed call.

**Second reading.** A tester ran psycopg2 on a local cluster. A child that spoke just once was refused in 11 of 11 deploys, and an idle or busy pool of `multiprocessing`'s still deploys.
Found, and older than the fix: if the child replaces its copy and the parent uses its own unchecked, the deploy passes and the parent's queries fail in clones.
The test now demands the refusal, but its child speaks 20 times where it spoke once, so a single message is no longer tested. That keeps chance out of it, and it passed 6 runs.
A tester of the fix found the reverse too, which was so before it: the child replaces its copy, and the parent uses its own unchecked. Only children are noted, since every parent has spoken on its connection before the fork. The test has that case as well.

**Third reading.** After the later changes to the agents, a tester ran two of these programs again on a local cluster. The child that speaks once is refused, and the pool of `multiprocessing`'s deploys, as do Puma and gunicorn with `--preload`.
The test passed one run, and both of its expected failures showed. Nothing new was found.

The case of a single message is back in that test, in its former shape.

**Second fix.** A wait in `select` is now seen, and a child's in an `epoll` that its parent does not share. A parent that speaks on the connection after the fork is noted as a child is.
The three cases failed first, and one more has an idle child with its parent's `epoll`, which deploys.
The cost: a parent that speaks on it after the fork, and never again, is refused even if its child replaces its own copy. So is any single process that keeps a connection from start-up.

**Given up** on the rest, since two programs look the same. The case "only in a clone" is one source. If no request ever calls `delegate`, it is the idle child of J453 and must deploy. If one does, it fails.
Nothing differs until that request comes, after the deploy. The same holds for a parent. That is an argument, and the case only shows the failure.
A speaker is also missed if it is not found waiting within 50 ms, as a parent in `epoll` never is, and once the 2 s are spent. Nothing was built for those.

**After the second fix** a tester ran gunicorn with `--preload`, gevent, asyncio children and `multiprocessing` on a local cluster, and found no regression.

**Closed by [the contract](../decisions/clone-contract-servers.md).** With its manifest unchanged the program runs as replicas, and is right. Under `clone:` the connection refuses the deploy, whatever the library. An author who lists its host under `checked_connections` all the same gets the failure; a connection for each process, from the `after_clone` hook, is right.
`TestProgramsThatMisledTheOldChecks` takes the place of the tests above.
