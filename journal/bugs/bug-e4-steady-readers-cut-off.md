# E4: steady readers had their answers cut after the function had run

**How it showed.** 300 buyers each read 900 KB at 2 Mbit/s. Over 180 got a 200 header and then a reset. Steady uploaders got 408.

**Cause.** Nothing was refused for the size of its answer, and the budget then made room by calling anyone under 800 KB/s stalled.

**Fix.** A large body or answer earns time at 8 KiB a second, and is not shed while it has some. To pay for that, large answers have a tally of their own (`gateway/large.go`). Beyond five eighths
of the budget, paths that have had one in the last 30 s get 429 before they run. One that nobody could foresee gets 503 `answer_dropped` beyond seven eighths. A hog meets both sooner.
To refuse by client too was tried, and failed `TestStalledClientsCostANodeLittleMemoryAndNoBuyer`: behind one address it refused every checkout.

**Tests.** `TestSteadyReadersAreNotCutOffAndTheExcessIsRefusedBeforeItRuns`, `TestSteadyUploadersAreServedOrRefusedButNeverTakenForStalled`, `TestAnswersThatNobodyCouldForeseeGiveWayToAnError`,
`TestAClientThatReadsNoAnswerLeavesRoomForOthersLargeOnes`. In the first case 89 buyers now got whole answers, 211 an explicit error, and none a reset.

**Cost.** By default a node holds about 70 such downloads at once, and refuses more. Small answers of the same path are refused with them. A client that reads nothing keeps its answer for 8 s.

**Left.** `answer_dropped` comes after the function has run. It is met when requests ask for many new paths, or were all queued before the first large answer.

**Second reading.** Downloads at paths with an id, such as `/order-17/ticket.pdf`, were each new to the gateway, so the excess ran and then got `answer_dropped`; parts with a digit now count as alike (`TestLargeAnswersAtPathsThatDifferByAnIDAreRefusedBeforeTheyRun`, seen to fail). That error says `may_have_run`, and by reading is tried again only for an idempotent revision.

**Third reading.** Only read how paths with ids are grouped; nothing was found.
