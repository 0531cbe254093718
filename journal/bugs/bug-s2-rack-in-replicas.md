# S2: Rack took every client of a replica for 169.254.7.1

**Found by** a model testing ordinary servers from outside.

**How it showed.** `request.ip` gave the one address for three clients. Clones were right.

**Cause.** The code that has Rack and Rails trust the node was part of the agent that reseeds, which only clones get.

**Fix.** It is an agent of its own, `peer.rb`, which `RUBYOPT` loads in every instance.

**Test.** `TestRackSeesEachClientsAddress` now also runs replicas, of both kinds of snapshot.

**Cost, and what failed.** A replica whose start script overwrites `RUBYOPT` must trust the address itself.
