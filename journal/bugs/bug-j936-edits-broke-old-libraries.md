# J936: the renewal of ids broke old uuid and hyperid, and refused NestJS

**Showed.** Two testers attacked the fix of [J955](bug-j955-uuid-v1-and-others-repeat.md). In every clone, `v1` of uuid 3.0 and 3.1 threw, and hyperid 2.0 and 2.1 threw once and then repeated ids.
uid 1, which keeps nothing, was refused, and so was every server with NestJS 12. uuid 10 was not edited, and still repeated. A worker that a clone started spent 60 ms on stack traces.

**Cause.** The agent's edits relied on code that their patterns did not look for. Any draw from uid's folder counted as a stock. NestJS imports uid as an ES module, which cannot be edited.

**Fix.** A pattern now holds each name that its edit uses, and an ES module is left alone. uuid's node number is filled in place, and hyperid's edit repeats that library's own two statements. uid is refused only if its source keeps a stock.
Where NestJS drew from it, a clone's first connection makes uid draw again. uuid 10's shape is known, and only what starts before the checkpoint takes those stack traces.

**Run.** With 24 versions and kinds of these libraries, among them uuid 3.0.1 and hyperid 1.4.1, 30 of 30 ids differed for each. NestJS's smallest server deploys.

**Tests.** `TestUnknownVersionOfALibraryStillWorksInAClone`, `TestWorkerOfACloneTakesNoStackTracesForItsDraws`, `TestUIDThatNestJSImportsIsRenewed`, `TestStateThatALibraryMadeOfRandomBytesIsRenewed`.

**Cost.** A NestJS server whose own code makes uid draw in the parent is still refused. What its clone takes from uid before its first connection is [J956](bug-j956-ids-drawn-ahead-in-a-bundle.md).

A third tester found no regression with Express, Fastify, Hapi, Koa, NestJS, Next.js and Sinatra, or with kafkajs and mongodb under dd-trace, Sentry and OpenTelemetry.
