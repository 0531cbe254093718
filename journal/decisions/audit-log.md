# The audit log

## The problem

Every change needs an entry that outlives its node. But `scale` and `node stop` work without a quorum, a scale-out's time is one
of the figures that the project is judged by, and anyone who reaches the control port can ask for a change.

## Where entries go

Only the last option was built.

| Option | Fault |
|---|---|
| A file on each node | Lost with the node. |
| etcd, before the change | A round trip before every scale-out, and no scale-out without a quorum. |
| etcd, after the change | A node that dies between the two leaves a change with no entry. |
| **etcd, beside the change and inside it** | Three writes a change, of which none is waited for before the work begins. |

`begun` is sent as the call starts. `applied` is one more put in the command's own transaction, which costs no round trip, and
makes it impossible for the catalog to have a change without its entry. The outcome follows, and deletes the earlier keys. Each
stage has its own key, so a write that comes late or twice undoes nothing. A call that reported failure although its transaction
went through reads `applied`.

The answer waits for the first entry to be safe, until 2 s after the call began at most. If etcd takes over 0.5 s, safe means
synced to the node's disk and offered to three others. While etcd is well, no disk but etcd's is touched.

That left a hole: a scale-out, a stop, a drain or a rehearsal has no transaction on the node that took the call, which could die
before the entry was safe. Those now [wait for their first entry](../bugs/bug-k46-change-with-no-audit-entry.md). A disk will do
for that, so they still need no quorum.

## The bound

One ring would let a stranger, or a viewer, push out the history. There are three, by who can write to them. Within one, the
token with the most entries loses its oldest, so a deployer who floods the log displaces another's entries only while that other
has more than it. It can still push out its own. Strangers are also limited in rate, or they could make every node write to etcd
without pause; tokens that have ended have their own allowance, so that noise does not hide them.

## Under load

One run, four nodes on a crowded machine. Twelve clients set secrets for 13 s: two admins, a viewer and a stranger. etcd's leader
was killed at 4 s, and one admin revoked at 9 s. All 204 stored secrets had an entry, two of them `applied` with no answer sent,
and no entry claimed a secret that was absent. All 178 refusals of the viewer had one. The stranger's 5,462 refused calls left 83.
No call that began after `revoke` returned was accepted, of 90 that were answered.
