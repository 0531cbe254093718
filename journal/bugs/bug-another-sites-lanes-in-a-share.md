# Another site's free lanes let one address take a node

**How it showed.** `TestOneAddressCannotHideSlowRequestsAmongQuickOnes` lost 53 of 400 buyers, and `TestBuyersAreServedWhileBotsHoldASlowPath` failed too.

**Cause.** Since f4784c52, a client's share counts the instances that other sites leave unused. At a full quota those are the lanes that they keep for other clients,
so a node gave its own away. That was found by reading, and the fix bears it out.

**Fix.** They count only while the fleet can still grow. Side by side, the first test failed in five runs of six without that, and in none of six with it.

**A wrong lead.** One run each at f4784c52 and at 90bc4ee7 passed, so a later change may have made it more likely.

**Not tried:** an attack on a function whose quota is larger than the room for it.
