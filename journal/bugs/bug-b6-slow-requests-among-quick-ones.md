# B6: one address hid its slow requests among quick ones

**How it showed.** 30 connections of 4 s requests cost no buyer. With 120 more of 1 ms from the same address, a third to two thirds were refused.

**Cause.** A client had one mean cost, which each quick request halved. So after each round of slow requests it looked quick again, and took every lane.

**Fix.** A long request that the mean did not foretell puts its client in debt by eight times its length, a short one repays twice its own, and the clock repays the rest. While it owes more than 30 s
the client counts as long. To count every long request was tried first: it kept down a client that had turned quick.

**Tests.** The scenario `hidden-among-quick` of `TestScenarios`, and `TestOneAddressCannotHideSlowRequestsAmongQuickOnes`, which also logs the onset.
In two runs it lost 1 of 267 and 47 of 202 buyers at the onset, and none of 400 after; the old code 97 of 135, and 246. The case that first showed it now loses none of 200.

**Cost.** Under overload, a busy honest client is held to the lanes that others leave, for a while after some four seconds of its instance time went into requests that were long.

**Left.** The first round or two are not prevented, and a bot that rests for half a minute has another.

**Second reading.** Its attack was run six times on a crowded machine: up to 62 of 207 buyers were lost at the onset, and none after. The code was read, and nothing found.
