# J956: clones repeat what an unknown or bundled library drew ahead (closed)

**Showed.** It is what the fixes of [J933](bug-j933-nats-reply-to-another-buyer.md) and [J955](bug-j955-uuid-v1-and-others-repeat.md) leave. The author of that work found it.

**Open.** A string or an array that was made of `Math.random` looks like any other. The fixes know a library by its file, or by a built-in method that hands it its state. A bundled uid, hexoid or hyperid has neither.
Changing a bundle's source as it loads was not tried. uid as an ES module is missed if the parent had drawn 20,000 fractions before it.
Under `--frozen-intrinsics` the agent cannot see who calls, so nanoid 6 is only warned of, and `v1` from uuid 11 on repeats.
An inbox of NATS other than the client's own is an id from start-up, as in [J70](bug-j70-ids-from-start-up.md). Outside Node.js and Go, only the usual subject of an inbox is looked for.
It is not looked for in a server that also loads a client for Node.js which is renewed. With NestJS, uid is renewed only at a clone's first connection, so a timer can take the parent's stock before then.

**Test.** `TestFractionsThatABundleDrewAheadDifferInEachClone` is the expected failure.

**Closed by replicas and the contract.** A replica draws its own. Under `clone:` the ids that a bundle drew ahead still repeat unless the `after_clone` hook makes them anew, which the contract leaves to the author. The expected failure became a row of the tests in [the table](../decisions/clone-contract-generators.md).
