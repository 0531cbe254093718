# E8: a stopping node exited with requests that it had passed on

**How it showed.** Requests from another site, which the node had handed to a neighbour, got 502 `node_lost` in mid-work.

**Cause.** The node waited for its own clients and instances, but not for its peers' calls.

**Fix.** `Mesh.Drain` turns further calls away as not sent, waits for the replies to those that it has, and then for a ping's answer, which shows that the peer has read them.

**Tests.** `TestDrainAnswersTheCallsThatItHasAndTurnsOthersAway`. The case on four real nodes was run again by hand; it depends on routing, so it is no test here.

**Cost.** A stop takes one more round trip, or 2 s if a peer has frozen.

**Second reading.** Read the change, and ran the mesh's tests under the race detector. Nothing was found.
