# Rehearsals

## The problem

A team could not try its own sale, since the lab runs only the bundled checkouts. In a trial as a new user, a loss of 88% came to
light only through a load generator written for the purpose, and nothing said why.

## What is shared with the lab

The arrivals' curve (`plan/arrivals`), outcomes, histograms and timelines (`telemetry/score`), and the charts and their style
(`telemetry/plot`) moved below the lab. Simulated, `orphans-16` gives the same `report.json` and `report.html` before and after, byte
for byte.

The lab's epoll client did not move. It speaks plain HTTP/1.1, takes answers up to 1 MB and knows no HEAD, where a user's gateway may
have TLS and their function gRPC. Teaching it those would slow the instrument behind all our figures. Rehearsals use `net/http`, with a
goroutine for each open request, and `--on-nodes` where one machine falls behind. That option is off by default, because the load then
takes the cores that it measures. The two clients were not timed against each other.

## The mark

| Option | Verdict |
|---|---|
| A plain header | A buyer could send it, and skip the charge. |
| Sending the load by the control port | It would not test the gateway. |
| The API token at the gateway | A deployer's token would cross a public port, perhaps in the clear, thousands of times a second. |
| A signed pass for one function and one time | Chosen. Gateways keep no state, and other requests pay one look-up of a header. |

A bad pass gets 403. Dropping it silently, like other `Forktree-` headers, would make a rehearsal's orders real ones. A node of 0.2 does
just that, so load goes only to nodes that have answered the new call.

The obvious rule for calls is to mark one whenever its instance has only marked requests open. That is unsafe: a server that answers a
real buyer and charges afterwards would have that call marked. So the mark needs the program's word (the header, the request's id or its
trace), and a guess gets a header of another name.

## The diagnosis

Events alone cannot give it: a scale-out reports its obstacle only once it has failed, which is usually after a 12 s rehearsal has
ended. So the nodes are read four times a second, and `Diagnose`, a pure function, gives each 100 ms of losses to one cause. Events and
shortfalls become the report's notes.

- Causes that more instances would not cure are tried first: a callee, cores, a host, the handler. Each of them also fills the quota.
- No idle cores is not enough for `cores`, or a sleeping function at its quota would be misjudged on any crowded machine. The offered rate
  times a request's processor time must exceed what was to be had by half a core. That time is a mean over the whole run, since one
  second's is wild after a stall.
- A host counts as slowed against the best latency measured. The pool's own estimate starts from the sample, which often skips the host.
- Hosts are not timed one by one, so `host` is an inference. A server with too few workers looks the same.

Nodes generate on a lease that each reading renews. With one long stream, a caller whose machine vanished would leave them sending until
TCP noticed, and the death of the node that held the stream would end the rehearsal.
