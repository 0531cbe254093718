# J937: a compiled or a bundled sender passed the deploy, and confirmed writes were lost

**Showed.** A tester's Go server with an idempotent confluent-kafka-go lost 10 of 28 confirmed orders. A Node.js server with a bundled kafkajs or mongodb, and another copy outside the bundle, lost 8 of 26 and 12 of 25.

**Cause.** The deploy looked for librdkafka's setting in the snapshot, which does not hold a program's constants. And an agent's note that it renews one driver excused every other.

**Fix.** An open producer of librdkafka's is refused if the program's own file names the setting. Node's agent notes a session's id that it does not renew, and a request for a producer's id from a copy that it does not renew, and nothing excuses those notes.
All three servers are now refused. An unbundled kafkajs and mongoose still stored 36 of 36.

**Tests.** `TestOpenProducerOfLibrdkafkasInACompiledProgramIsRefused`, `TestSessionOrProducerIDThatCannotBeRenewedIsRefused`.

**Cost.** A program that has librdkafka linked into it always names the setting, so a plain producer needs an excuse too ([J939](bug-j939-harmless-kafka-clients-are-refused.md)). C, C++ and Rust were not run.
[J935](bug-j935-sender-id-of-an-unknown-client.md) is what is left.

A third tester found no regression with Express, Fastify, Hapi, Koa, NestJS, Next.js and Sinatra, or with kafkajs and mongodb under dd-trace, Sentry and OpenTelemetry.
