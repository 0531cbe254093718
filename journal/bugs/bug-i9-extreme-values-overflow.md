# I9: three extreme values were accepted, and overflowed

**How it showed.** After a scale request with the largest `order`, every later one failed as replaced. The longest hold ended at once, and the longest `timeout` gave 502 to forwarded requests.

**Cause.** Each was added to, with no upper bound.

**Fix.** A manifest's times are at most a year, and a hold at most 100 years. An order that is negative or above 2^62 is replaced by a fresh one. Refusing it instead would have let one request at the very limit have all later ones refused.

**Test.** `TestExtremeScaleRequestsSpoilNoLaterOne` and `TestTimesThatCouldOverflowAreRefused`.

**Cost and limits.** A function that was deployed with a longer time keeps it until its next deploy, which is refused until the manifest is changed.

**Second reading.** Read, and its tests rerun; nothing found. After a request with an order of exactly 2^62, later ones work, but each retry gets a new order.
