# J772: `invoke` sent another request than it was given

**How it showed.** The sample's `Host`, or one from `--header`, never reached the function, so a server with several tenants answered for the wrong one. Only the last of a repeated header was sent, and `--json` spoilt a body that was not UTF-8. Found by a tester of the clients.

**Cause.** net/http takes the host from a field of its own, and the headers were set and not added.

**Fix.** All are sent. A gateway also routes by the host, so `invoke` asks the gateway's own rule for the path that reaches the function, and fails if the host is another's. `--json` adds `body_base64` for such a body.

**Test.** `TestInvokeSendsTheHostAndEveryHeaderThatItIsGiven`. The case that first showed it was run again on real nodes, and passed.

**Cost.** A node's list of members gains its `--host` and `--domain`. An older node gives neither, so there a host from those flags gets the path with `/function/NAME` before it.

**A regression, mended.** At a function's own host, `/healthz` and `/readyz` got the gateway's answer, and `invoke` exited 0. It now fails there, and the test has that case. `--node` goes by the host flags of the node that listed the members, so it needs all nodes to have the same, as the operations guide asks.

**Second reading.** A tester ran fourteen requests with the old and the new command on real nodes. Hosts and repeated headers arrived, and another function's host was refused.
Found, and new with the fix: with the function's own host, `/healthz` and `/readyz` were answered by the gateway, and `invoke` exited with 0 though the function had not run. After the mending above, those three requests fail and say why.
And `--node` goes by the `--host` and `--domain` of the node that answered. Where those differed, another function ran. The new test has no timing in it.
