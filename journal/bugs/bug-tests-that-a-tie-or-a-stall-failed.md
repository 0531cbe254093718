# Tests that a tie or a stall failed

These were found by running test programs on a crowded machine, and pausing them or their nodes at random for up to 0.6 to 3 s.

## A tie on the test's clock

`TestTwiceTheLoadThatTheCoresCanServeCostsFewAnswers/replicas` failed 26 of 101 runs under the race detector, and none of 18 without it.
A request slept 1 ms after its job, so the next job began at the very instant of the modelled machine's next step. If it came first, it got the millisecond before its own start.
The race detector shuffles such ties. With some won and some lost, the load lay near the threshold for a fourth replica. That then started at any time,
and a start within the four measured seconds costs 25 answers a second.

Now the job always comes after the step, so no work is free. The fourth replica starts in the fourth second, and 67 of 67 runs gave 91 to 92% where 85% is wanted.
A wrong guess was that the machine's load mattered. A test on its own clock must be repeated with `-race`.

## A canary that had yielded

`TestReleaseSplitAndRollbackUnderLoadLoseNothing` twice gave its canary under 3% in place of 10%. With pauses of up to a second, 2 of 8 samples gave 4.8 and 6.7%.
The events showed why: the backlog takes each node to its limit of 8 instances, and a small canary then yields its right, as documented. The earlier guess was that nodes still lacked its image.

Such an instance now ends with a reason of its own. The test holds the upper bound over all answers, and the lower over at least 900 from nodes whose canary had not yielded.
A first version held both over those alone, and saw up to 15%, since a canary makes up its turns when it is back.

## A lazy link's first dial

A node gives its first lazy dial half a second, and otherwise makes a full fork. Under the race detector, beside 31 other tests, TLS took 1.3 s. Three of the depot's tests then waited for a link that nobody was asking for.
Their fleet now repeats the order after such a refusal. `TestCrawlingParentIsLeft` runs alone, since to a child with no processor every parent crawls.

## One deadline for 52 writes

`TestNodeJoinsACatalogOfAnySizeThatEtcdTook` gave 69 MiB of writes 90 s together. Each now has its own.
