# J1003: a cut-off node that can run only a private function passes `/readyz`, and refuses every client

Found by a model testing the core from outside, at a219218a.

**How it showed.** Run four nodes, of which n0 to n2 are voters, each in a network namespace. A cut drops all packets
between nodes, and none of clients or commands. Any two servers will do.

1. Deploy `pricing` with `private: true` and `quota: 8`, and `shop` with `quota: 2` and `calls: [pricing]`. Every node gets
   rights for `pricing`, and two get none for `shop`.
2. Cut one of those two off from all others.

From 10 to 30 s into the cut, its `/readyz` gave 200 each time. Each request for `shop` got 429, and each for `pricing` 404. So
a balancer keeps sending it buyers, whom the other nodes would serve. If the node has no right for `pricing` either, `/readyz`
gives 503 `cut_off`. `/readyz?function=shop` fails in both cases, and so is a remedy.

**The promise.** `/readyz` fails within seconds on a node that can serve nobody. docs/gateway.md says "unable to serve any
function". No client can ask for a private one, and here its only caller cannot run.

**Cause,** by reading. `syncReach` (internal/node/reach.go) fails the check only if all functions are unservable, and counts the
private ones among them. `unreadyFor` (internal/serve/gateway/health.go) also ignores `private`: `/readyz?function=pricing` gave a
client 200, where an unknown name gives 404.

**Fix.** Only public functions keep a node ready, and a check that names a private one gets 404.

**Test.** `TestCutOffNodeMisleadsNeitherABalancerNorANewToken`.
