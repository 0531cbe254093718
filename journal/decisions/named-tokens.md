# Named tokens

## The problem

A trial as a new user found that a pipeline could not have a credential that only deploys. The one API token could delete
functions and stop nodes, and taking it back meant restarting every node and setting every secret again.

None of this is on a request's or a fork's path, so the options were judged by what they let through. Only the chosen ones were built.

## The token

A client trusts a node by a pin of the control port's key, which is the second half of the API token. A named token has the same
form: 20 secret bytes and that pin. So it works alone from any machine, also with the commands of 0.2, and yields no key.

At first the node drew those bytes. A command that was sent again after a stall then had taken effect, but its token was lost. They
now come by HKDF from the cluster's API token and a random seed in the request, which is stored nowhere.

| Option | Why not |
|---|---|
| Signed tokens that carry their role | Revocation needs a list in etcd anyway, and `token list` a record of each. |
| Client certificates | Prometheus, `curl` and the commands of 0.2 all send a bearer token. |
| A plain SHA-256 in etcd | Whoever can write to etcd could add a token, and tokens would outlive a new join token. |

Chosen: an HMAC under the cluster's API token, in `fleet/tokens/`. Nodes of 0.2 keep and pass on keys there that they do not know.

## A node without etcd

A node cannot tell "etcd is down" from "I am cut off, and the token was revoked a minute ago".

| Option | etcd down | Cut off |
|---|---|---|
| Go by the cache | works | a revoked token can scale, stop nodes and read logs for as long as the cut lasts |
| Ask etcd, or refuse | whoever is on call, and Prometheus, are locked out when they are needed most | safe |
| **Ask etcd, or else most members** | works while most nodes are up | safe, unless most nodes are cut off together |

A confirmation lasts 5 s, and is asked for only while a named token is in use. With 800 nodes each scraped by a named token,
asking all members would be 640,000 requests a round, so the same nine stand for them. The cluster's own token is checked
against nothing but memory, so whatever worked without a quorum still does.

## A restored catalog

A backup may lack a revocation. A token therefore carries its catalog's epoch, and is void in any other. Keeping revocations on
nodes' disks was the alternative; it would spare the other tokens, but fails just when the disks are gone too. A rollback of every
disk at once can be seen by nobody, so the recipe for a restore begins an epoch by hand.

## Limits to functions

The first plan was to refuse what another function already uses. It has three holes: a secret that is set before its function is
deployed, a host that beats another's wildcard by being exact, and a callee that becomes private later. Its refusals also tell
what others have. So a limited token names only what it was granted, or what its own functions already had.

Reading the manifest key by key found two more ways to others. `priority` takes their room, and the lowest of all functions'
`connection_limits` holds for all. The first check of the latter compared hosts as text; a table test with `DB:1` against `db:1`
failed, and wildcards passed too. It now asks whether two entries overlap.

Answers are filtered in one place, by walking the message, so a new field named `function` is covered without a change. Prose is
not. Four texts named other functions: a shortfall, the warning about connection limits, the `allotted` event, and the error for
a scale-out's id that is taken.

Profiles are kept from every named token, since a goroutine's stack prints its arguments, and some keys are passed by value.
