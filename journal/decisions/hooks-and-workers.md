# A hook for every worker

A hook was one request, so it reached one process. An outside user ran `gunicorn -w 4` with an `after_clone` hook, and 43 of a clone's 60 answers
were stale. Having a hook also turns several of a deploy's refusals into warnings, so this hid more than itself.

| Option | |
|---|---|
| Repeat the hook until every worker has probably had it | Proves nothing, and runs it many times in one. Not built |
| Refuse every server with several processes | Sound, but rules out the usual way to run Python. Kept for servers whose workers cannot be aimed at |
| Stop each worker that has accepted a connection, until none accepts | Reaches all that exist at a clone's birth. It misses those that a supervisor forks later, as with `--preload --max-requests`, or after a worker's timeout in an old snapshot |
| Before each request, see who accepted its connection, and send the hook first if that one has not had it | Misses none, but alone would leave every hook to a buyer's request, and cannot serve `before_checkpoint` |

We do the last two together. `sock_diag` gives the inode of the server's end, and `/proc` the process that has it. Nothing is written until then.

With gunicorn 4 workers and 8 clients, all 80 answers were fresh in each of: plain, `--threads 2`, `--preload --max-requests 7`, and `--preload -t 2` with a snapshot
older than that. So they were with Node's `cluster` under `NODE_CLUSTER_SCHED_POLICY=none`. On a shared machine the look raised an empty Flask request's median from 0.9–1.1 ms
to 1.7–2.0 ms, in three turns of 400. Only a server with the hook, whose port is held by a process other than its first, pays that.

At first a running clone counted the port's holders to decide whether to look. A supervisor that is replacing its workers just then would seem to be alone,
so the decision is now made before the clone first runs.

## A server's connections to itself

CRIU closes all TCP connections. One whose accepting end had sent nothing failed the deploy with "refuses option 6:2", since it passed for an unused socket with a
changed segment size. Any other was dead in clones without a word. Refusing them all would have stopped servers whose pools recover. Having CRIU save connections
would also keep those to the node. So the node joins the two ends again in TCP's repair mode, and refuses only a connection with something under way.
