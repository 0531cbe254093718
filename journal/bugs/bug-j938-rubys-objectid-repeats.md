# J938: clones of a Ruby server made the same ObjectIds

**Showed.** 21 of a tester's 36 inserts failed for a duplicate key, with bson 4.15. The deploy said nothing.

**Cause.** bson's extension draws five bytes and a counter as it loads.

**Fix.** In a clone the agent masks those five bytes with five of its own, so workers that the clone forks still differ. The tester's server then stored 36 of 36. bson 5 was not run.

**Test.** `TestEachCloneHasItsOwnSessionAndProducerID`.

**Cost.** A copy of twelve bytes for each id.

A third tester found no regression with Express, Fastify, Hapi, Koa, NestJS, Next.js and Sinatra, or with kafkajs and mongodb under dd-trace, Sentry and OpenTelemetry.
