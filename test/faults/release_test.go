package faults_test

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/plan/calendar"
	"github.com/forktree/forktree/internal/plan/instances"
	"github.com/forktree/forktree/internal/telemetry/event"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

var (
	releaseHeapMB   = flag.Int("release-heap-mb", 16, "the heap of the function that is released under load")
	releaseDeadline = flag.Duration("release-deadline", 5*time.Second, "its deadline")
)

// awaitRevisions waits until every node that has instances has them of just these revisions.
func awaitRevisions(t *testing.T, tr *trial.Trial, revisions ...*apiv1.Function) {
	t.Helper()
	var want []string
	for _, r := range revisions {
		want = append(want, r.Snapshot)
	}
	slices.Sort(want)
	clustertest.Eventually(t, func() error {
		for _, node := range tr.Names() {
			var have []string
			for _, instance := range tr.Instances(checkout, node) {
				have = append(have, instance.Snapshot)
			}
			if slices.Sort(have); len(have) > 0 && !slices.Equal(slices.Compact(have), want) {
				return fmt.Errorf("%s runs %.8q, not %.8q", node, slices.Compact(have), want)
			}
		}
		return nil
	})
}

// shareOf offers more load, and returns the percentage of it that a revision answered. ofOwed leaves out what
// a node answered while it owed a canary no share. More is offered until that sample too has its full size.
func shareOf(t *testing.T, tr *trial.Trial, revision *apiv1.Function, isCanary bool) (ofAll, ofOwed float64) {
	t.Helper()
	const size = 900
	var all, counted, answered int
	clustertest.Eventually(t, func() error {
		sample := tr.Offer(checkout, 300)
		sample.AwaitGood(size)
		records := sample.StopLossless()
		all += len(records)
		for _, node := range tr.Nodes {
			log, err := node.Client().Events(t.Context(), &apiv1.EventsRequest{})
			must(t, err)
			for _, r := range records {
				if !strings.HasPrefix(r.Instance, node.Name+"-") {
					continue
				}
				if r.Snapshot == revision.Snapshot {
					answered++
				} else if isCanary && !owesShare(log.Events, revision.Snapshot, sample.Start.Add(r.Done)) {
					continue
				}
				counted++
			}
		}
		if counted < size {
			return fmt.Errorf("only %d answers came from nodes that ran revision %d", counted, revision.Revision)
		}
		return nil
	})
	return 100 * float64(answered) / float64(all), 100 * float64(answered) / float64(counted)
}

// owesShare reads from a node's events whether a canary was due its share there at that time. It is from its
// first ready instance on, except between yielding to a queue, which any stall causes, and its next ready instance.
func owesShare(events []*apiv1.Event, canary string, at time.Time) (owes bool) {
	for _, e := range events {
		switch {
		case e.Snapshot != canary || e.Time.AsTime().After(at):
		case e.Kind == string(event.InstanceReady):
			owes = true
		case e.Reason == instances.CanaryYielded:
			owes = false
		}
	}
	return owes
}

func TestReleaseSplitAndRollbackUnderLoadLoseNothing(t *testing.T) {
	tr := start(t, fleet(2, 2), trial.Function{
		Name: checkout, Quota: 32, Service: 10 * time.Millisecond, HeapMB: *releaseHeapMB, Deadline: *releaseDeadline,
	})
	tr.Deploy(checkout)
	tr.Scale(trial.Hold(checkout, 4))
	tr.AwaitRights(checkout)
	buyers := tr.Offer(checkout, 300)
	buyers.AwaitGood(300)
	expect := func(step string, revision *apiv1.Function, percent, slack float64) (ofAll float64) {
		t.Helper()
		ofAll, ofOwed := shareOf(t, tr, revision, percent < 100)
		t.Logf("%s: revision %d answered %.1f%%, and %.1f%% where it was owed a share", step, revision.Revision, ofAll, ofOwed)
		if ofAll > percent+slack || ofOwed < percent-slack {
			t.Fatalf("%s: that should be %v%%", step, percent)
		}
		return ofAll
	}

	stable := tr.Deploy(checkout)
	awaitRevisions(t, tr, stable)
	expect("release", stable, 100, 0)

	canary := tr.DeployShare(checkout, 10)
	// Every sample is judged where a share was owed. A canary that has yielded must also come back, and get its share of all.
	clustertest.Eventually(t, func() error {
		awaitRevisions(t, tr, stable, canary)
		if ofAll := expect("canary", canary, 10, 4); ofAll < 10-4 {
			return fmt.Errorf("the canary keeps yielding, and answers %.1f%%", ofAll)
		}
		return nil
	})
	awaitRevisions(t, tr, stable, canary)
	tr.SetTraffic(checkout, map[int32]int32{stable.Revision: 25, canary.Revision: 75})
	expect("wider split", canary, 75, 8)
	tr.SetTraffic(checkout, map[int32]int32{canary.Revision: 100})
	awaitRevisions(t, tr, canary)

	tr.SetTraffic(checkout, map[int32]int32{stable.Revision: 100})
	awaitRevisions(t, tr, stable)
	expect("rollback", stable, 100, 0)

	records, slowest := buyers.StopLossless(), time.Duration(0)
	for _, r := range records {
		slowest = max(slowest, r.Done-r.Due)
	}
	t.Logf("%d requests throughout, the slowest in %v", len(records), slowest)
}

// The checker counts the processes of all revisions against the one quota.
func TestSplitKeepsAFullQuotaWhileANodeFails(t *testing.T) {
	const quota = 12
	tr, buyers := saturated(t, fleet(2, 2), quota)
	canary := tr.DeployShare(checkout, 30, "s0-n1")
	clustertest.Eventually(t, func() error {
		if !slices.ContainsFunc(tr.Instances(checkout), func(i *apiv1.Instance) bool { return i.Snapshot == canary.Snapshot && i.Ready }) {
			return fmt.Errorf("the canary has no instance")
		}
		return nil
	})
	restart := tr.Kill("s1-n1")
	tr.SetTraffic(checkout, map[int32]int32{1: 30, 2: 70})
	buyers.AwaitGood(100)
	restart()
	tr.SetTraffic(checkout, map[int32]int32{2: 100})
	awaitSnapshot(t, tr, canary.Snapshot, quota)
}

func TestRollbackOutlivesBothNodesThatStoredTheRevision(t *testing.T) {
	tr := start(t, fleet(3, 3, 2), trial.Function{Name: checkout, Quota: 32})
	first := tr.Deploy(checkout, "s0-n1")
	tr.AwaitRights(checkout)
	second := tr.Deploy(checkout)
	buyers := tr.Offer(checkout, 50)
	buyers.AwaitGood(20)
	awaitRevisions(t, tr, second)

	for _, node := range first.StoredOn {
		restart := tr.Kill(node)
		clustertest.Eventually(t, func() error {
			list, err := tr.Client().Revisions(t.Context(), checkout)
			if err == nil && slices.Contains(list.Revisions[1].StoredOn, node) {
				err = fmt.Errorf("revision 1 still counts on %s", node)
			}
			return err
		})
		if node != first.StoredOn[1] {
			restart() // it may be a voter, as the next may
		}
	}
	tr.SetTraffic(checkout, map[int32]int32{first.Revision: 100})
	clustertest.Eventually(t, func() error {
		list, err := tr.Client().Revisions(t.Context(), checkout)
		if err == nil && (list.Revisions[0].Instances > 0 || list.Revisions[1].Instances == 0) {
			err = fmt.Errorf("the revisions are %v", list.Revisions)
		}
		return err
	})
	buyers.AwaitGood(50)
}

func awaitImageInEverySite(t *testing.T, tr *trial.Trial, snapshot string, sites ...string) {
	t.Helper()
	whole := func(image *apiv1.Image) bool { return image.Snapshot == snapshot && image.Whole }
	clustertest.Eventually(t, func() error {
		for _, site := range sites {
			if !slices.ContainsFunc(tr.Names(site), func(node string) bool { return slices.ContainsFunc(tr.Status(node).GetImages(), whole) }) {
				return fmt.Errorf("%s has no copy", site)
			}
		}
		return nil
	})
}

func TestScheduledWindowOutlivesRestartsAndEtcd(t *testing.T) {
	const total = 12
	tr := start(t, withoutStandby(fleet(2, 2, 2)), trial.Function{Name: checkout, Quota: 24})
	tr.Deploy(checkout)
	window := &apiv1.Window{
		Id: "tour", Function: checkout, Instances: total, Stage: durationpb.New(2 * time.Hour),
		Start: timestamppb.New(time.Now().Add(time.Hour)), End: timestamppb.New(time.Now().Add(2 * time.Hour)),
	}
	add := func() {
		if _, err := tr.Client().AddWindow(t.Context(), window); err != nil {
			t.Fatal(err)
		}
	}
	add()
	published := tr.Deploy(checkout)
	tr.Kill(tr.Names()...)()
	awaitImageInEverySite(t, tr, published.Snapshot, "s0", "s1", "s2")
	tr.AwaitRights(checkout)
	if running := tr.Instances(checkout); len(running) > 0 || published.Revision != 2 {
		t.Fatalf("staging started %d instances, and the second deploy is revision %d", len(running), published.Revision)
	}

	opens := time.Now().Add(5 * time.Second)
	window.Start, window.End = timestamppb.New(opens.Add(calendar.Lead)), timestamppb.New(opens.Add(calendar.Lead+5*time.Second))
	add()
	clustertest.Eventually(t, func() error {
		for _, node := range tr.Nodes {
			list, err := node.Client().Windows(t.Context(), &apiv1.WindowsRequest{})
			if err != nil || !list.Windows[0].End.AsTime().Equal(window.End.AsTime()) {
				return fmt.Errorf("%s has not heard: %v", node.Name, err)
			}
		}
		return nil
	})
	defer stopEtcd(t, tr)()
	tr.AwaitInstances(checkout, total)
	awaitSnapshot(t, tr, published.Snapshot, 0)
	if time.Now().Before(window.End.AsTime()) {
		t.Error("the instances went before the window closed")
	}
}

func TestEverySiteKeepsACopyWithoutTraffic(t *testing.T) {
	tr := start(t, withoutStandby(fleet(2, 2, 2, 2)), trial.Function{Name: checkout, Quota: 2, Adjust: func(fn *manifest.Function) { fn.EverySite = true }})
	sites := []string{"s0", "s1", "s2", "s3"}
	awaitImageInEverySite(t, tr, tr.Deploy(checkout).Snapshot, sites...)
	newest := tr.Deploy(checkout)
	awaitImageInEverySite(t, tr, newest.Snapshot, sites...)
	tr.Kill(tr.Names("s3")...)()
	awaitImageInEverySite(t, tr, newest.Snapshot, sites...)
	if running := tr.Instances(checkout); len(running) > 0 {
		t.Errorf("%d instances run", len(running))
	}
}
