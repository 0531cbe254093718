# K2: a renewal published a server whose first load had failed

Open under TLS, in the cases at the end.

**Found by.** The project had admitted it. A model that reread eased tests saw that one had probably met it.

**Seen.** A host accepted the connection, and then gave an error or cut the call. The server went on, and replaced clones that had
their data.

**Cause.** The relay saw only whether a server's connections were accepted.

**Fix.** It shows both directions to [the record of a start](../decisions/evidence-for-unwatched-starts.md), which reads HTTP/1,
HTTP/2, gRPC, PostgreSQL, MySQL and Redis's errors. Answers that it cannot read are doubted once their size changes. The node then
starts the server again with all hosts withheld, and publishes only if the server does not become ready without them.

**Tests.** `TestRenewalThatIsAnsweredWithAnErrorTakesNoDataFromRunningClones`, `TestStartIsJudgedAgainstTheOneBefore`,
`TestErrorsOfMySQLAreSeen`, `TestErrorsInPlainHTTP2AreSeen`, `TestErrorsOfGRPCAreSeen`,
`TestErrorPageUnderTLSTakesNoDataFromAServerThatCarriesOn` and `TestNewDataUnderTLSReachesAServerThatExitsWithoutIt`.
`TestRenewalDuringAnOutageTakesNoDataFromRunningClones` cuts open calls again, as it did before it was eased.

**Cost.** A server that carries on without data which it loads under TLS gets changed data only by `forktree snapshot`. One that
exits has one failed start in its log for each such host and deploy.

**What is left.** TLS exists so that an observer can neither read an answer nor forge one. So these look just like sound starts:

- an error of exactly the data's length, or for replicas within a quarter of it, or longer than data of over 2 KiB;
- a server that exits without one host, but carries on without another;
- a server that exits if it cannot connect, but takes an error page for its data, unless the page is far shorter.

Refusing the first would stop every server with an optional host under TLS, and refusing the others every server whose data changes.
`TestErrorUnderTLSFailsTheStartOfAServerThatIgnoresItsStatus` is an expected failure.
