# The list of promises, brought up to 0.4

The [outside checker](promise-checks.md) numbers the documents' promises, as they were at a219218a. A model that wrote none of the documents compared those of c03f4e22 with 0.4's, and these are the changes to that list.
It read the differences, so a promise that changed between a219218a and c03f4e22 is here only where it was noticed. The README's figures, the lab and the architecture were left out.
[The checks](promise-checks-0.4.md) say what was run. No promise is withdrawn as a whole.

## Changed

| | It now says | Source |
|---|---|---|
| P12, P338, P339 | A backup is `forktree backup` (P408). The recipe with copies of the disks has marks in place of a time limit. | recovery |
| P22 | A waiting room may hold a request for 10 s more. | promises |
| P30 | Connections may have a sixteenth of the memory, beside 96 MiB. | gateway |
| P40, P309 | A total also dips when an instance fails. A callee may borrow a `min`'s place, up to one in each site. | promises |
| P42, P46, P51 | The exceptions are known issues again, and not assumptions. | promises |
| P43, P223 | A rollback's trial needs no right either. | promises |
| P62 | The shares are of new buyers. Calls, and clients without cookies, are split request by request. | releasing |
| P218 | Unmapped holes of up to 256 KB in a large heap are mapped. | cloned-servers |
| P225 | At a peak or in an open sale, a renewal waits until three quarters of `max_age` at most. | cloning |
| P243 | A transaction that reads a large result too slowly is ended too. | databases |
| P248 | Private keys and other files with signs of a secret stop a deploy too. | servers |
| P249 | A connection is used again only after the server's receipt, and by default. | servers |
| P251 | The answer's worker must not have failed either. Half an answer can still look whole (K4). | servers |
| P252 | After a 504 the instance ends only if `ready` goes unanswered or its `concurrency` is 1. With more it serves until a successor is ready, and with h2c or open streams it serves on. | servers |
| P268 | A client that leaves with the whole answer may not cancel its request. | streams |
| P281 | `token revoke` fails if too many nodes are silent, and ends the token's rehearsals and direct requests. | operations; CHANGELOG |
| P287, P340 to P342 | They are of 0.3 and 0.4. A node of 0.2 does not run beside 0.4, and there is no way back after a publish or a rollback. | operations; CHANGELOG |
| P301 | `set` waits 30 s, and `stream_grace` and `grace` more if all nodes answer. | promises |
| P362 | A clone of a container image with a `User` holds one capability, which it cannot use. | servers; images |

## New

The checker's copy judges P401 to P411.

| | Promise | Source |
|---|---|---|
| P401, P405 | Nobody loses a place, whichever nodes fail. Places and passes outlive a restart of all nodes. | promises; waiting-room |
| P402, P403 | A request with a pass is held for up to 10 s or `timeout`, rather than refused. | waiting-room |
| P404 | Buyers are admitted in order, but for a few seconds or places. A few in a thousand get in 10 to 25 s late. | waiting-room |
| P406 | Under `affinity: cookie` a buyer keeps an instance, but for the listed causes. | gateway |
| P407 | In a split a buyer keeps a revision, while that has a share and an instance that a few tries find. | releasing |
| P408 | A backup is of one moment, and is whole or fails. | recovery |
| P409 | A restore changes nothing until it has checked the whole archive, and can be run again. | recovery |
| P410 | A killed instance fails only the requests that it had begun. | inferred from P21 and P25 |
| P411 | A node's weight falls from 100 when it waits for processors, and is never 0. | gateway |
| P412 | A forged or stale cookie gains nothing, and a copied one brings in no crowd. | promises; threat-model |
| P413 | Each node admits at most one buyer beyond a cap. Those who come before `opens` are shuffled. Calls and exempt paths never queue. | waiting-room |
| P414 | A server's `refresh` hook runs in the restored warm-up, and the result passes a deploy's checks. No replica stands in for what `--input` gave. | cloned-servers |
| P415 | Under lasting overload or saturation, a node keeps its queue to a fifth of the `deadline`, or a third for calls. A request that expires on the way does not run. | gateway |
| P416 | Spacing under `connection_limits` holds a request for half of its `deadline` and 0.5 s at most. | servers |
| P417 | A server's instance is taken out after eight timeouts, or three 5xx and one at `ready`, unless over half of them fail. | servers |
| P418 | A server with no `concurrency` takes as many requests as it can overlap, up to 8. | servers |
| P419 | A replica that started without a host serves only if its sample shows no difference, and is replaced once the host is back. | servers |
| P420 | A temporary node is no voter and holds no stored copy. It leaves the cluster when it stops in good order. | operations |
| P421 | On Kubernetes, a lost machine's rights are taken only on the listed taints. `helm upgrade` loses no request if the others have room. | kubernetes |
| P422 | A report names the nodes whose part it lacks. The request log has no path, header, address or body, and both keep their bounds on disk. | monitoring |
| P423 | The busiest site passes on at most 8% of all buyers for the sake of a lost site. | operations |
| P424 | A TLS 1.3 session resumes at any node for a day. | gateway |

## What had changed with no word in the changelog

At 77064fe0 these were weaker than at c03f4e22. ddb1ad65 gave the first five a row among the changelog's upgrade steps.

- A callee borrowed up to one place in each site, and not one in all. c03f4e22 had that as a known issue, and three pages gave three different numbers.
- Some clones held a capability.
- A hanging handler kept a function with one place out for three times `grace`, and not twice (K29).
- A clone's small holes were mapped.
- A client that left might not cancel its request.
- A rollback's trial ran beyond the quota. The changelog named the trial, but not that. Only a failing run showed it.

Seven more had only left the text, in the edit for length, and ddb1ad65 put them back: P229 (how old the data is), P256 (`secret list`), P282 (most nodes' clocks), P286 (the page loads nothing from elsewhere),
P289 (one transaction), P318 (half of the replicas) and P353 (buyers go elsewhere during a scrape).

Two limits were added to the manual after failing runs of this check, with no change to the code: P407's "a few tries", and a split's start among P406's causes.
