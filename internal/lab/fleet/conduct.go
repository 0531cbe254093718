package fleet

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/api/client"
	"github.com/forktree/forktree/internal/lab/bench"
	"github.com/forktree/forktree/internal/lab/check"
	"github.com/forktree/forktree/internal/lab/policy"
	"github.com/forktree/forktree/internal/lab/report"
	"github.com/forktree/forktree/internal/lab/scenario"
)

const (
	// startID names the scale request whose deadline is the scenario's second 0.
	startID = "fleet-run-starts"

	restPatience, stagingPatience = 40 * time.Second, 2 * time.Minute
	spreadPatience                = 20 * time.Second
	pinAttempts                   = 3
)

// cluster prefers a node, and falls back on the voters.
func (m *machine) cluster(prefer int) *client.Client {
	urls := []string{m.Layout.controlURL(prefer)}
	for _, voter := range m.Layout.voters() {
		urls = append(urls, m.Layout.controlURL(voter))
	}
	return client.New(m.token, urls...)
}

// conductSetUp brings the fleet to the state in which the scenario begins, as
// bench does, and announces the start.
func (m *machine) conductSetUp(ctx context.Context) (err error) {
	if m.deployer.Examples, err = bench.BuildExamples(ctx, m.Scenario, m.Example, m.office.BuildTags()...); err != nil {
		return err
	}
	if m.summary.AnswerWithin = m.deployer.AnswerWithin(); m.Settle < m.summary.AnswerWithin {
		m.Log.Warn("--settle is shorter than an answer may take, so one unanswered request will make the run invalid", "needed", m.summary.AnswerWithin)
	}
	began := time.Now()
	publishers, err := m.deployer.SetUp(ctx)
	if err != nil {
		return err
	}
	for _, p := range m.deployer.Published() {
		took := p.Ended.Sub(began).Round(time.Millisecond)
		m.Log.Info("deployed", "function", p.Function, "took", took, "wire_mb", p.WireBytes>>20, "on", p.StoredOn)
	}
	if m.Policy.Staged {
		m.awaitRest(ctx, 0, stagingPatience)
	} else if m.Standby == policy.StandbyOn && len(m.Scenario.Functions) == 1 {
		m.awaitSpread(ctx)
	}
	var pin *apiv1.ScaleRequest
	for i, nodes := range m.Policy.Start(m.Scenario, publishers) {
		pin = &apiv1.ScaleRequest{Function: m.Scenario.Functions[i].Name, Instances: int32(len(nodes)), Nodes: nodes, Hold: durationpb.New(24 * time.Hour)}
		if err := m.pin(ctx, pin); err != nil {
			return err
		}
	}
	if m.Standby == policy.StandbyOn {
		m.awaitRest(ctx, policy.StandbyQuiet, policy.StandbyPatience)
	} else {
		m.awaitRest(ctx, 0, restPatience)
	}
	pin.Id, pin.Within = startID, durationpb.New(m.Lead)
	_, err = m.cluster(0).Scale(ctx, pin)
	return err
}

func (m *machine) pin(ctx context.Context, request *apiv1.ScaleRequest) error {
	for attempt := 1; ; attempt++ {
		result, err := m.cluster(0).Scale(ctx, request)
		if err != nil {
			return fmt.Errorf("start the instances of %s: %w", request.Function, err)
		}
		m.Log.Info("starting instances", "ready", result.Ready, "took", result.Took.AsDuration())
		if result.Outcome == apiv1.OutcomeReady {
			return nil
		}
		err = fmt.Errorf("only %d of the %d starting instances of %s became ready: %s", result.Ready, request.Instances, request.Function, result.Reason)
		if attempt == pinAttempts {
			return err
		}
		m.note("during set-up, %v", err)
	}
}

// conduct carries out the events that are an operator's actions.
func (m *machine) conduct(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	cluster := m.cluster(0)
	cluster.Functions(ctx) // so that no event waits for a handshake
	for _, f := range m.Scenario.Functions {
		tasks.Go(func() {
			if m.Policy.Prestarted || m.Scenario.ScaledAtStart(f.Name) || !m.until(ctx, scenario.ReleaseAt) {
				return
			}
			if _, err := cluster.Scale(ctx, &apiv1.ScaleRequest{Function: f.Name, Hold: durationpb.New(scenario.ScaleHold)}); err != nil {
				m.note("the starting instances of %s stayed pinned: %v", f.Name, err)
			}
		})
	}
	for i, e := range m.Scenario.Events {
		switch {
		case e.Do.IsFault() || !m.until(ctx, e.At):
		case e.Do == scenario.Scale:
			tasks.Go(func() { m.scale(ctx, cluster, e) })
		default:
			tasks.Go(func() { m.publish(ctx, i, e) })
		}
	}
}

func (m *machine) scale(ctx context.Context, cluster *client.Client, e scenario.Event) {
	began := time.Now()
	result, err := cluster.Scale(ctx, &apiv1.ScaleRequest{Function: e.Function, Instances: int32(e.Instances), Hold: durationpb.New(scenario.ScaleHold)})
	outcome := check.ScaleOut{
		Function: e.Function, Wanted: e.Instances, Began: began, Ended: time.Now(),
		Ready: int(result.GetReady()), Outcome: result.GetOutcome(), Reason: result.GetReason(),
	}
	if err != nil && ctx.Err() == nil { // else the run ended, over 30 s later, with no result
		outcome.Outcome, outcome.Reason = apiv1.OutcomeFailed, err.Error()
	}
	m.checker.ScaleOut(outcome)
}

// publish may rightly fail while nodes do, so a failure is only remarked on.
func (m *machine) publish(ctx context.Context, index int, e scenario.Event) {
	published, err := m.deployer.Publish(ctx, index)
	if err != nil {
		m.note("the publish of %s at %v failed at %.1f s: %v", e.Function, e.At, m.now().Seconds(), err)
		return
	}
	m.note("the publish of %s at %v ended at %.1f s, as snapshot %.12s on %s",
		e.Function, e.At, m.now().Seconds(), published.Snapshot, strings.Join(published.StoredOn, " and "))
}

// beginPublish is every node's part in one: it notes what the node holds, and lets a warmed deploy go on.
func (m *machine) beginPublish(index int, e scenario.Event) {
	m.update(func(s *Summary) {
		if len(m.lives) > 0 {
			s.Intake.Mark(index, m.lives[len(m.lives)-1].status)
		}
	})
	if e.Warmed {
		m.switches.Turn.Add(1)
	}
}

func (m *machine) followPublishes(ctx context.Context) {
	since := m.now() // later than 0 after a loss of power
	for i, e := range m.Scenario.Events {
		if e.Do == scenario.Publish && e.At >= since && m.until(ctx, e.At) {
			m.beginPublish(i, e)
		}
	}
}

func scaleOutReport(s check.ScaleOut) report.ScaleOut {
	return report.ScaleOut{Function: s.Function, Wanted: s.Wanted, Ready: s.Ready, Outcome: s.Outcome, Reason: s.Reason, TookS: report.Seconds(s.Ended.Sub(s.Began))}
}
