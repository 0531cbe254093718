# Another site's free lanes let one address take a node

**How it showed.** `TestOneAddressCannotHideSlowRequestsAmongQuickOnes` lost 53 of 400 buyers, and `TestBuyersAreServedWhileBotsHoldASlowPath` failed too.

**Cause.** Since f4784c52, a client's share counts the instances that other sites leave unused. At a full quota those are the lanes that they keep for other clients,
so a node gave its own away. That was found by reading, and the fix bears it out.

| At a full quota, a share counts | The first test failed in | `TestSteadySlowRequestsNearlyFillASite`, with clones, failed in |
|---|---|---|
| all of them | 5 runs of 6 | 0 of 18 |
| none (91322441) | 0 of 6 | 6 of 18 |
| **all but two for each node** | 0 of 3 | 0 of 261 |

The margin of two is a judgement, and no other was tried.

**A wrong lead.** One run each at f4784c52 and at 90bc4ee7 passed, so a later change may have made it more likely.

**Not tried:** an attack on a function whose quota is larger than the room for it.
