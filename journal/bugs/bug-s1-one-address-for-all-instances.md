# S1: replicas made the same ids from their address

**Found by** a model testing ordinary servers from outside.

**How it showed.** A generator took its machine's number from the low 16 bits of its host name's address. On three replicas, 637 of
1,344 ids repeated.

**Cause.** Every instance had only 127.0.0.1, and any literal address of `allow_hosts`, which was put on an interface.

**Fix.** Each replica and clone has an address in 10.128.0.0/9, and a replica's host name leads to it. Ten of its low bits are a number
that the node takes in the catalog as it registers, and six tell apart the function's instances on that node. Allowed addresses are now
routes. The node also tries the instance's own address, since a server may listen on its host name.

**Test.** `TestInstancesHavePrivateAddressesThatDifferInTheirLowBits`, `TestServerMayListenOnItsHostName` and
`TestMembersHaveNumbersOfTheirOwn`. `TestReplicasShareNothing` expected the name to lead to 127.0.0.1, and now expects an address of
its own that can be bound and reached.

**Cost, and what failed.** One more read when a node starts. A replica that listens on 127.0.0.1 can no longer reach itself by its host
name, as in a container. Rights have no numbers, so they could not supply the bits, and 16 random ones would repeat among a few hundred
instances. Clones keep their shared host name and its 127.0.0.1, because a socket that the warm-up bound by that name stays there.
