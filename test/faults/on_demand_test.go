package faults_test

import (
	"strings"
	"testing"
)

// standby says whether a test's nodes copy images ahead of demand, as shipped nodes do.
func standby(t *testing.T) bool { return !strings.HasPrefix(t.Name(), "TestOnDemand") }

// Standby brings every node the image 3 s after a deploy, so a later fault finds no copy under way.
// The tests that strike while instances spread therefore run once more without it.

func TestOnDemandClocksJump(t *testing.T)         { TestPromisesHoldWhenClocksJump(t) }
func TestOnDemandDeadNodesAreFenced(t *testing.T) { TestDeadNodesAreFencedAndRejoinWithNoRights(t) }
func TestOnDemandPlannersChange(t *testing.T)     { TestHeldInstancesOutlastChangesOfPlanner(t) }
func TestOnDemandThreeTimesTheLoad(t *testing.T)  { TestThreeTimesTheLoadThatTheQuotaCanServe(t) }
func TestOnDemandScalesToZeroAndBack(t *testing.T) {
	TestScalesInToMinAndToZeroAndBackUnderCurlAndWrk(t)
}
func TestOnDemandSlowFirstInstance(t *testing.T) { TestBuyersWaitForASlowFirstInstance(t) }
func TestOnDemandScaleWhileEtcdIsDown(t *testing.T) {
	TestScaleUsesRightsWhereTheyLieWhileEtcdIsDown(t)
}
func TestOnDemandWholeClusterRestarts(t *testing.T) { TestWholeClusterRestartsUnderLoad(t) }
func TestOnDemandNodeAndPlannerDie(t *testing.T)    { TestScaleRequestEndsWhenItsNodeAndItsPlannerDie(t) }
func TestOnDemandDisksFill(t *testing.T)            { TestFullDisksStopDeploysButNotSales(t) }
func TestOnDemandTwoPlannersInOneSite(t *testing.T) { TestQuotaHoldsWithTwoPlannersInOneSite(t) }
func TestOnDemandOneWayPartitions(t *testing.T)     { TestQuotaHoldsThroughOneWayPartitions(t) }
func TestOnDemandFrozenNodeWakes(t *testing.T)      { TestFrozenNodeWakesWithOldRightsAtAFullQuota(t) }
func TestOnDemandNodesFailWhileRightsMove(t *testing.T) {
	TestQuotaHoldsWhenNodesFailWhileRightsMove(t)
}
func TestOnDemandPublishMidSpike(t *testing.T) { TestPublishMidSpikeAtAFullQuota(t) }
func TestOnDemandReleaseSplitAndRollback(t *testing.T) {
	TestReleaseSplitAndRollbackUnderLoadLoseNothing(t)
}
func TestOnDemandNodeFailsDuringASplit(t *testing.T) { TestSplitKeepsAFullQuotaWhileANodeFails(t) }
func TestOnDemandBothStoringNodesGo(t *testing.T) {
	TestRollbackOutlivesBothNodesThatStoredTheRevision(t)
}
func TestOnDemandNodesRestartWithoutEtcd(t *testing.T) {
	TestNodesThatRestartWithoutEtcdForwardAndUseNoRight(t)
}
func TestOnDemandNodeMissesARelease(t *testing.T) {
	TestNodeThatRestartsWithoutEtcdServesTheReleaseThatItMissed(t)
}
func TestOnDemandLastNodeOfEverySiteIsDead(t *testing.T) {
	TestSaleSpillsWhenTheLastNodeOfEverySiteIsDead(t)
}
func TestOnDemandSiteIsCutFromTheLead(t *testing.T) {
	TestSiteThatIsCutFromTheLeadSellsThroughAnother(t)
}
func TestOnDemandNodeWithAllBuyersDies(t *testing.T) {
	TestFunctionOutlivesTheNodeThatHadAllItsBuyers(t)
}
func TestOnDemandInstancesFreeze(t *testing.T)  { TestRequestsInFrozenInstancesEndWithinTheBound(t) }
func TestOnDemandImagesAreEvicted(t *testing.T) { TestFunctionsShareRoomAndEvictIdleImages(t) }
func TestOnDemandQuotaIsLowered(t *testing.T)   { TestLoweredQuotaIsReachedAndKept(t) }
func TestOnDemandFrozenNodeWouldFillAQuota(t *testing.T) {
	TestQuotaThatAFrozenNodeWouldFillIsRefused(t)
}
func TestOnDemandNodeFreezesAsAQuotaFalls(t *testing.T) {
	TestFunctionServesOnWhenANodeFreezesWhileItsQuotaIsLowered(t)
}
func TestOnDemandNodeCanServeNobody(t *testing.T) { TestOnlyANodeThatCanServeNobodyIsUnready(t) }
