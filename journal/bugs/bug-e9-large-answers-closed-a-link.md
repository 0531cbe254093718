# E9: one address's large answers closed a link to another function's buyers

**How it showed.** A bot asked for 1 MB 80 times a second, over a link of 200 Mbit/s, and hung up. A quarter of the small checkouts beside it were lost.

**Cause.** Its answers piled up in the mesh, which at 73 MB turns away every call.

**Fix.** The node that has the instances remembers which clients have had large answers. While 32 MiB wait for the link, it refuses those as over their share, which leaves the sender's window open.
Beyond 64 MiB it drops such a client's answers, of requests that were already queued. To drop the replies of cancelled calls would not have stopped a bot that waits, and was not done.

**Tests.** `TestAClientWhoseAnswersFillALinkIsRefusedAndNoOther`, `TestOneAddressCannotCloseALinkWithLargeAnswers`. In the first case none of 800 buyers is now lost.

**Cost.** One more outcome between gateways, which an older node reports as `node_lost`.

**Left.** Others' large answers waited behind the bot's 32 MiB ([J230](bug-j230-large-answers-behind-a-bots.md), since fixed). A crowd of addresses can still fill a link, and all calls are then refused.

**Second reading.** Its attack was run six times on a crowded machine, and cost no buyer. The code was read, and nothing found.
