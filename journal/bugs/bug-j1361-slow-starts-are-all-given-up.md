# J1361: at a full quota, starts that are only slow are given up together, and `scale` fails

Found at 0632ee54 by a model trying to break the fixes. It came with the fix of [N2](bug-n2-a-hung-start-stood-for-the-min.md).

**How it showed.** Three nodes run a Node.js server with `quota: 6`, which reads from a host before it listens. After the deploy, let
that host take 20 s to answer, and run `forktree scale shop 6`. Five starts begin. Some 10 s later, at least four have been killed and
begun again. The command fails with 1 of 6, "its start took far longer than usual", and all six are ready after 50 s. 2 runs of 2.
At a219218a it succeeds in 20.3 s. It also succeeds with a delay of 7 s, or with a quota of 16.

**Promise.** An overdue start goes on, unless another is ready, nobody needs it, or it has the only place for another try. The next
gets twice as long.

**Cause,** by reading. A stalled node gets no room, so its rights are set aside. `len(p.all) >= p.Allowed()` in `tendOverdue` then
stays true, though a start has been given up. The rights go to a node whose own `givenUp` is 0, so its starts get 10 s again.

**Fix.** A start is no longer given up to make a place for another, nor while no instance is ready.

**Test.** `TestStartThatIsOnlySlowGetsItsTimeAtAFullQuota`.
