# A window that was wider than the lanes let a bot take them all

**How it showed.** `TestOneAddressCannotHideSlowRequestsAmongQuickOnes` lost 34 of 400 buyers in CI, long after the attack was known. It had failed once before, and [handing requests ahead](../decisions/several-followers.md) had been blamed.
That guess was wrong: with twenty or more copies of the test running at once, dec84c24 failed 2 of 6, and e4272919 4 of about 50.

**Cause.** All four nodes gave their last lane to a slow request within 30 ms. So we guessed that each had counted the same instance that could start, but a log showed none. It showed nodes of two lanes that reckoned with four.
The attack makes the function look [saturated](../decisions/saturation.md), and the lead then tries a limit of two lanes for each instance. Shares were reckoned from that window, though each instance has one lane.

**Fix.** Shares are reckoned from the window or the lanes, whichever is less. Then none of 26 runs failed, and in 8 of them the window had been wider. The test is unchanged, and
`TestSharesAreOfTheLanesThatExistWhateverTheWindow` is new.

**Seen and left.** A buyer whose request is routed again three times at one node counts as insistent, and is told that it has had its share. That happened only while every lane was held.
