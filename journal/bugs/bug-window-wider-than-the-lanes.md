# A window that was wider than the lanes let a bot take them all

**How it showed.** `TestOneAddressCannotHideSlowRequestsAmongQuickOnes` lost 34 of 400 buyers in CI, long after the attack was known. It had failed once before, and [handing requests ahead](../decisions/several-followers.md) had been blamed.
That guess was wrong: with twenty or more copies of the test running at once, dec84c24 failed 2 of 6, and e4272919 4 of about 50.

**Cause.** All four nodes gave their last lane to a slow request within 30 ms. So we guessed that each had counted the same instance that could start, but a log showed none. It showed nodes of two lanes that reckoned with four.
The attack makes the function look [saturated](../decisions/saturation.md), and the lead then tries a limit of two lanes for each instance. Shares were reckoned from that window, though each instance has one lane.

**Fix.** Shares are reckoned from the window or the lanes, whichever is less. Then none of 26 runs failed, and in 8 of them the window had been wider. The test is unchanged, and
`TestSharesAreOfTheLanesThatExistWhateverTheWindow` is new.

**Seen and left.** A buyer whose request is routed again three times at one node counts as insistent, and is told that it has had its share. That happened only while every lane was held.

**To count each request once gains nothing, so that stays.** The simulator ran both ways, with 8 or 16 instances of 10 ms, and bots whose requests take 500 ms. With 1 or 5 addresses,
12 pairs of runs lost exactly as many buyers either way, though up to 10 of 16,757 had been taken for insistent. With 20 addresses, up to 59 of 4,532 were, and 10 to 55% of all buyers were lost.
Counting once then lost more in four pairs and fewer in two. So such a buyer would have been lost anyway, or another in its place. The trial was not committed.
