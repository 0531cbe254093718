# E2: one address kept nearly all new buyers from connecting

**How it showed.** It held 7,200 connections, and on 2,200 asked `/healthz` every 150 ms, always leaving the next request's first byte. Of 4,000 buyers over 3,600 had no answer in 2 s.

**Cause.** None of its connections was ever stalled for long enough to be shed, so the budget stayed overdrawn, and the gateway slept before each accept.

**Fix.** The budget keeps a tally for each client (`gateway/share.go`). One with over an eighth of the bytes or descriptors is a hog, if another client has called in the last 30 s.
When the budget is short, a hog's waiting connections go first, however young, its requests are refused, and its new connections are closed where the gateway would have slept.
A trusted proxy's connection counts for the client whose request it carries.

**Tests.** `TestAHogsConnectionsGoFirstHoweverBusyItKeepsThem`, `TestBuyersBehindATrustedProxyAreNotOneHog`, `TestOneAddressCannotFillAGatewayWithBusyConnections`. In the first case none of 4,000 buyers is now lost.

**Cost.** A balancer that is not named with `--trusted-proxy` can be a hog. The tallies are a table of 8,192, so one buyer in that many shares a hog's fate.

**Left.** More than eight addresses can share the attack, and none be a hog.

**Second reading.** Its attack was run six times on a crowded machine, and cost no buyer. By reading, a sale from one address is never a hog, and one from two unnamed balancers is refused sooner only once half of the budget is held.

**On a starved machine.** In a full run of the tests, at a load average of 130 on 32 cores, its test lost 1,590 of 3,000 buyers. The attacked node could not even keep its connection to its own etcd member, so we infer that the bot's 11,000 health checks a second took all the processor time that it got. Those were not shared fairly ([J208](bug-j208-health-checks-took-the-processor.md), since fixed). The test is unchanged, but `make test-long` now runs its package after the other clusters have ended.
