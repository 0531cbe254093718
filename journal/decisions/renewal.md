# Renewing a snapshot by `max_age`

**Problem.** A clone begins with the data of its parent's start. A server that loads all prices and then polls for recent changes missed every
change between the snapshot and its own birth, and a rollback of code brought back old prices. No check can see either. So the author states
an age, no clone starts from an older snapshot, and a fresh start replaces it at half that age.

## Is a renewal a revision?

| Option | Result |
|---|---|
| A new revision, as a refresh or a secret's rotation makes | Not built. Only two spare revisions are kept, so two renewals would drop every release that `rollback N` can name. The numbers in `traffic 4=90 5=10` would go stale by themselves. A refresh is refused during a split, which would turn both sides into replicas |
| **The revision's snapshot is replaced in place** | Numbers, shares and the way back stay as they are, and both sides of a split are renewed. Nodes notice by the time of publication, and take over as at any release |

A refresh that an operator began is not overtaken by a renewal that lands meanwhile: it is compared by the revision's number. With a short
age it could otherwise never succeed.

## From when is the age counted?

The contract says "paused for up to `max_age`", which would be from the checkpoint. But what an author fears is the age of what start-up
read, and a Java warm-up can take a minute after that. It is counted from the beginning of the start, by the clock that most members agree on.
A deploy warns if making the snapshot takes over half the age.

The age is checked as each instance starts, and not only when the node's loop gives the pool its source: a pool keeps an old source while the
next image is on its way.

## Ahead of a sale

A renewal replaces every instance and image, so one that lands as a sale opens does harm. It begins before the window's staging (at most a
quarter of the age earlier, so that the next does not fall into the opening), and never later than twice its own last duration before the
instances start. A window that is added later than that gets none. Putting off a renewal at half the age while a window is open was considered
and left out: it would spend the margin that a failed renewal needs.

## Failure

The node that took the snapshot renews it, and the nodes that store it step in after 10 s of its silence, as for secrets. The pause between
tries is at most an eighth of the age. `status` fails from the first failure, with its cause, or when a renewal is late and nobody has said why.
Past the age new instances are replicas, so a failure costs time only.

Unused stored copies had ten minutes' grace, meant for deploys under way. With an age of 20 s that is sixty images on two disks, so a replaced
copy gets four times its `max_age`, from one minute to those ten. The first version gave every replaced copy one minute, which broke the
backup recipe: that counts on the ten minutes between saving the catalog and copying the files.

**A renewal that succeeded too well.** Many programs log a failed first load and try again on a timer. With its host down, such a server was
renewed, and healthy clones were replaced by ones with an empty blocklist, 12 s into the outage; a plain process kept its list. A renewal now
fails if any call to one of `warmup_hosts` failed, and a deploy warns. For a server only a connection that is not accepted shows, since
the node reads no protocol.

**A wrong test.** The first test of a dead renewer killed the node straight after the deploy, and then got 429 for 90 s although the snapshot had
been renewed. All the function's rights were still on that node, which is the known price of running without fencing.

## Left open

A renewal is published without asking which nodes can clone it. A node that can no longer clone the old snapshot takes its turn last, but one
with only a later CRIU does not, and the others then cannot clone its snapshot until they are upgraded too.

## Revisions from before `max_age`

They have no stated age and cannot be given one: a Go function's snapshot of 0.2 holds no module to start afresh, and a server's may not pass
today's rules. What kept their data fresh was that a clone whose overdue reload failed did not start, and that check went with the rest of the
reading of protocols. Running all that have `background_hosts` as replicas would have been right, and would have taken their speed at an
upgrade. So the plain part of the check is kept for them alone: a clone does not start if its last call to such a host failed. For a Go function
that is an error, a 5xx or a 429; for a server it is a connection that was not accepted. A server's host that accepts and then answers with an
error is no longer noticed, so the changelog says to deploy those again.

A rotated secret or `forktree snapshot` starts such a server afresh under today's rules, with a manifest that nobody can amend there. One with
ioredis was refused for good, and kept its old password. A refusal now publishes it as replicas; `status` says so, and its next deploy must still
choose.
