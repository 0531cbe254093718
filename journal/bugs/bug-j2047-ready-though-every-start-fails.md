# J2047: `/readyz` passes on nodes that refuse every buyer because all starts fail

Open. Found by a model testing the operator's tools from outside. The only function's instance crashes while the host that its start needs is
down. For 20 s no request is answered at any node. `/readyz` and `/readyz?function=shop` give 200 at all of them.

**Promise.** docs/gateway.md: the first fails if the node "for a few seconds has been unable to serve any public function", and the second if
it "cannot serve that function". It may be the document that should change, since a balancer has nowhere better to send them.

**Cause.** `Function.Servable` counts a node that has the image and a right as one that can serve, whatever became of its starts.

**Tried, and not kept.** Both attempts gave 503 at all three nodes, as promised. Both made the outage longer, since a balancer then sends no
request, and without one a function with `min: 0` tries no start.

| `Servable` is false while no instance is ready anywhere, and | Once the host was back |
|---|---|
| (unchanged) | the first sale came after 2.3 s |
| a start here has failed since the last ready instance | every node still gave 503 after 30 s |
| starts in the fleet have failed for 3 s, the last of them within 10 s | the first sale came after 17.3 s |

Each is one run, on a busy machine. The sales went only to nodes that passed `/readyz`. The 10 s must outlast the pause between two starts, or
the check flaps. A fix needs nodes that go on trying starts with no request, for as long as they fail the check.

**Test.** `TestReadinessFailsWhileEveryStartDoes`, an expected failure.
