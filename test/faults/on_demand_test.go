package faults_test

import (
	"strings"
	"testing"
)

// standby says whether a test's nodes copy images ahead of demand, as shipped nodes do.
func standby(t *testing.T) bool { return !strings.HasPrefix(t.Name(), "TestWithImagesOnDemand/") }

// Standby brings every node the image 3 s after a deploy, so a later fault finds no copy under way.
// The tests that strike while instances spread therefore run once more without it.
func TestWithImagesOnDemand(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]func(*testing.T){
		"ClocksJump":                TestPromisesHoldWhenClocksJump,
		"DeadNodesAreFenced":        TestDeadNodesAreFencedAndRejoinWithNoRights,
		"PlannersChange":            TestHeldInstancesOutlastChangesOfPlanner,
		"ThreeTimesTheLoad":         TestThreeTimesTheLoadThatTheQuotaCanServe,
		"ScalesToZeroAndBack":       TestScalesInToMinAndToZeroAndBackUnderCurlAndWrk,
		"SlowFirstInstance":         TestBuyersWaitForASlowFirstInstance,
		"ScaleWhileEtcdIsDown":      TestScaleUsesRightsWhereTheyLieWhileEtcdIsDown,
		"WholeClusterRestarts":      TestWholeClusterRestartsUnderLoad,
		"NodeAndPlannerDie":         TestScaleRequestEndsWhenItsNodeAndItsPlannerDie,
		"DisksFill":                 TestFullDisksStopDeploysButNotSales,
		"TwoPlannersInOneSite":      TestQuotaHoldsWithTwoPlannersInOneSite,
		"OneWayPartitions":          TestQuotaHoldsThroughOneWayPartitions,
		"FrozenNodeWakes":           TestFrozenNodeWakesWithOldRightsAtAFullQuota,
		"NodesFailWhileRightsMove":  TestQuotaHoldsWhenNodesFailWhileRightsMove,
		"PublishMidSpike":           TestPublishMidSpikeAtAFullQuota,
		"ReleaseSplitAndRollback":   TestReleaseSplitAndRollbackUnderLoadLoseNothing,
		"NodeFailsDuringASplit":     TestSplitKeepsAFullQuotaWhileANodeFails,
		"BothStoringNodesGo":        TestRollbackOutlivesBothNodesThatStoredTheRevision,
		"NodesRestartWithoutEtcd":   TestNodesThatRestartWithoutEtcdForwardAndUseNoRight,
		"NodeMissesARelease":        TestNodeThatRestartsWithoutEtcdServesTheReleaseThatItMissed,
		"LastNodeOfEverySiteIsDead": TestSaleSpillsWhenTheLastNodeOfEverySiteIsDead,
		"SiteIsCutFromTheLead":      TestSiteThatIsCutFromTheLeadSellsThroughAnother,
		"NodeWithAllBuyersDies":     TestFunctionOutlivesTheNodeThatHadAllItsBuyers,
		"InstancesFreeze":           TestRequestsInFrozenInstancesEndWithinTheBound,
		"ImagesAreEvicted":          TestFunctionsShareRoomAndEvictIdleImages,
		"QuotaIsLowered":            TestLoweredQuotaIsReachedAndKept,
		"FrozenNodeWouldFillAQuota": TestQuotaThatAFrozenNodeWouldFillIsRefused,
		"NodeFreezesAsAQuotaFalls":  TestFunctionServesOnWhenANodeFreezesWhileItsQuotaIsLowered,
		"NodeCanServeNobody":        TestOnlyANodeThatCanServeNobodyIsUnready,
	} {
		t.Run(name, test)
	}
}
