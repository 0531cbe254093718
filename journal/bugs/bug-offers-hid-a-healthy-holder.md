# Sources that only made offers hid a healthy holder

**How it showed.** `TestEveryFetchEnds` failed once, at `-rapid.seed=18263983286611083573`: a fetch was lost after 25 s although a healthy holder
existed. The code was as in 0.2.

**Cause.** The search keeps at most four finds. Four that offered chunks and never sent any filled those places for good. The first guess,
that the search's doubling pauses had used up the time, was wrong for that seed, though it would have been the next obstacle.

**Fix.** Once nothing has come for 2.5 s, neither the limit nor the pauses apply. `TestFetchPassesOverHoldersThatOnlyOffer` fails without it.
