# J230: one client slowed everybody's large answers on a link

**How it showed.** A bot asked for 1 MB twenty times a second over a link of 40 Mbit/s. All of 100 buyers who fetched 100 KB from another function waited over 5 s, or were refused.

**Cause.** Large replies left in the order of their arrival, behind the 32 MiB that [E9](bug-e9-large-answers-closed-a-link.md)'s fix leaves a bot. And whoever had lately had one was refused with the bot.

**Fix.** The link's lane for large messages is a fair queue, by client and function. Only a client that has a reply waiting there is refused while it is full.

**Tests.** `TestOneAddressCannotSlowOthersLargeAnswersOnALink`, on real nodes, which failed before, and `TestOneClientsLargeRepliesHoldUpNoOthers`.

**Cost.** Each large reply walks the lane, which holds about a thousand at most.

**Limits.** A reply still waits for the one that is being sent. Large requests that a node hands over count as one client's.

**Second reading.** Run, and the fix had opened a hole: 200 addresses with one 1 MB answer each filled the link until it turned every call away, and 596 of 600 buyers were lost, where none was before. Beyond 48 MiB, whoever has lately had a large answer is again refused, and none is lost after the first seconds (`TestAClientWhoseAnswersFillALinkIsRefusedAndNoOther`, seen to fail). Under such a flood that includes a buyer who comes back for a second large answer.

**Third reading.** Only read. The marks are a fixed table of 4,096, so far more addresses than that push each other out and are again judged by what waits alone.
