# A request was refused with nearly all of its deadline left

**How it showed.** `TestFunctionDoesWhatTheServerDoes/clones/work_after_the_answer` failed once in CI: "/receipt has had 69 lines of 70".

**Wrong guess: that an instance had lost work.** The first suspects were an instance's end, [requests handed ahead](../decisions/several-followers.md), and the SDK's test
of whether a program is at rest. Reading them found nothing. But the visit waited for 70 receipts before it compared its first 56 answers, and never looked at the last 14.
An order that was refused therefore looked just like a receipt that was lost.

**Reproduced** by that visit alone, in a loop, with each order's answer and instance recorded, and with the shop's timers cut to about a tenth. No confirmed order lacked its receipt.
Some orders got 429 within half a second, though the deadline is 30 s. All came after the drain, when the buyers' node had given its rights away and had no instance.
A build that logged each step of a refused request showed one cause for all that it traced. CI's run kept no answers, so that it had this cause is inferred.

**Cause.** It is in c03f4e22 too.

1. A request that retires its instance is slow, so the planner lists free lanes. A peer that has heard of some hands its queued requests back, quoting a wait of 60 to 250 ms.
2. The sender took any refusal with a finite wait for overload. It counted an attempt, and narrowed its [window](../../internal/plan/route/window.go) for that peer to one or two requests.
3. By then the sender's table showed no lane that it could use: it was a later table, or their node had been silent for 60 ms.
4. With no instance, a closed window and no hope, it refused that request, and each new one until the window opened. That was up to twelve at a time.

**Fix.** The window closes as before, since it keeps a request from going round, and protects a full peer. But while the peer's last quote is under an eighth of the deadline,
its refusal costs no attempt, and a node with no instance keeps requests until the window opens. Under load a node refuses only from a fifth of the deadline, so real overload is refused as soon as before.
The rule also covers a peer that refuses for want of an instance, and has one by the time that it quotes.

Each row has clusters of three nodes, which repeat a drain and 70 orders, on a crowded machine. In the last three, four old and four new clusters shared eight cores.

| Orders refused | Before | After |
|---|---|---|
| Eight clusters, one version after the other | 17 of 12,740 | 0 of 16,170 |
| Side by side | 35 of 4,830 | 0 of 3,570 |
| Again | 151 of 18,550 | 0 of 18,480 |
| Again | 121 of 18,410 | 0 of 18,550 |

The whole visit with its own timers and its stop passed 59 times of 59 before the fix. Every confirmed order had its receipt, its event and its audit line once, in all the clusters that ran to
their stop. Six clusters ended early because etcd lost its quorum in a stall, and some of the first row's were cut off by a time limit before that count.

The simulator's loss in 20 scenarios, on three seeds each, was the same to the last digit in 14. It moved by under 0.1 points in four overloaded ones, by -0.2 to +0.2 in shop-stranded-16,
and by -1.4 to +0.3 in shared-callee-8, which loses 56%.

**Not built.** A mark on the reply that says "handed back" would hold for any wait, but changes the message between nodes of two releases. Leaving the window open
would send a request to and fro until the next table. [K68](bug-k68-outage-tests-refuse-on-starved-cores.md), where the quotes are long, stays open.

**Tests.** `TestRequestThatIsHandedBackWithAShortWaitIsNotRefused` and a new case of `TestRequestOutlastsATableThatListsANodeWithNoInstance` fail without the fix.
The visit now fails at the first order that is not confirmed, and prints the lines that did arrive.

**Seen and left.**

- With 30 s in which the whole machine stood still, requests were refused at their deadline, as they should be.
- By reading: `net/http` puts a connection back in its pool just before it hands over an answer with no body. A call that is cancelled in that moment closes it, perhaps under another instance's call.
  A normal server's goroutines share the same hazard, and no run showed it.
