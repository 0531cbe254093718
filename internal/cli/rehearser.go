package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/api/client"
	"github.com/forktree/forktree/internal/control/rehearsal"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/sys/poll"
	"github.com/forktree/forktree/internal/telemetry/plot"
	"github.com/forktree/forktree/internal/telemetry/score"
)

const (
	// maxOpenRequests is how many the command itself keeps open. Each takes a connection, and about 50 KB.
	maxOpenRequests = 20_000
	// The fleet is read every readEvery, or every readPerNode for each of its nodes if that is longer.
	readEvery, readPerNode = 250 * time.Millisecond, 2 * time.Millisecond
	// lastReadingPatience bounds the wait for the figures once the load has ended.
	lastReadingPatience = 30 * time.Second
	maxClusterNotes     = 8
)

// A rehearser carries out one rehearsal.
type rehearser struct {
	cluster  *client.Client
	progress io.Writer
	run      rehearsal.Run
	watch    *apiv1.WatchRehearsalRequest
	history  rehearsal.History
	pace     time.Duration
	start    time.Time

	gateways   []rehearsal.Gateway
	own        *rehearsal.Generator // nil if nodes generate the load
	generators []string
	tallies    map[string]*rehearsal.Tally // the latest of each of those
}

// prepareRehearsal finds all that can be wrong before any request is sent.
func prepareRehearsal(cmd *cobra.Command, cluster *client.Client, function string, o rehearseOptions) (*rehearser, error) {
	ctx := cmd.Context()
	specs, err := manifests(ctx, cluster)
	if err != nil {
		return nil, err
	}
	fn, deployed := specs[function]
	if !deployed {
		return nil, noSuchFunction(function)
	} else if fn.Private {
		return nil, fmt.Errorf("%s is private, so no gateway serves it; rehearse a function that calls it", function)
	}
	members, err := cluster.Members(ctx)
	if err != nil {
		return nil, err
	}
	r := &rehearser{
		cluster: cluster, progress: cmd.ErrOrStderr(), watch: &apiv1.WatchRehearsalRequest{Function: function},
		pace:    min(max(readEvery, readPerNode*time.Duration(len(members.Members))), rehearsal.Lease/4),
		tallies: map[string]*rehearsal.Tally{},
	}
	r.run.Function, r.run.MaxLostPct, r.run.Plan = function, o.maxLost, completePlan(o.plan, fn)
	if err := r.findGateways(ctx, members.Members, o.onNodes); err != nil {
		return nil, err
	}
	for i, request := range r.run.Plan.Requests {
		if r.run.Plan.Requests[i].Path, err = addressTo(function, request, r.gateways[0].URL, members, specs); err != nil {
			return nil, fmt.Errorf("request %d: %w", i+1, err)
		}
	}
	return r, r.run.Plan.Validate()
}

// completePlan takes from the manifest what the command line has left out.
func completePlan(plan rehearsal.Plan, fn manifest.Function) rehearsal.Plan {
	plan.Deadline, plan.HTTP2 = cmp.Or(plan.Deadline, min(fn.Deadline, rehearsal.MaxDeadline)), fn.SpeaksH2C()
	if len(plan.Requests) == 0 {
		plan.Samples, plan.Requests = true, append([]manifest.Request{fn.Sample}, fn.Samples...)
	}
	if plan.Purchase.Steps > 0 {
		plan.Purchase.Steps = len(plan.Requests)
	}
	for i, request := range plan.Requests {
		plan.Requests[i] = fn.AsSent(request)
	}
	return plan
}

// findGateways takes only nodes that give a reading. Any other may be of a version that would run the requests unmarked.
func (r *rehearser) findGateways(ctx context.Context, members []*apiv1.Member, onNodes bool) error {
	response, readings, err := r.read(ctx)
	if err != nil {
		return err
	}
	r.history.Add(0, readings, len(response.Unreachable))
	for _, node := range response.Unreachable {
		r.watch.Skip = append(r.watch.Skip, node.Node)
	}
	if len(r.watch.Skip) > 0 {
		r.run.Notes = append(r.run.Notes, "These nodes did not answer, or run an older version, and were left out: "+plot.Some(r.watch.Skip))
	}
	urls := map[string]string{}
	for _, member := range members {
		urls[member.Name] = member.GatewayUrl
	}
	readings = slices.DeleteFunc(readings, func(n rehearsal.Reading) bool { return n.Draining || urls[n.Node] == "" })
	if len(readings) == 0 {
		return errors.New("no node is in service; see `forktree status`")
	}
	r.run.Gateways = len(readings)
	if onNodes {
		r.run.Gateways = min(len(readings), rehearsal.MaxGenerators)
		r.run.Generators = r.run.Gateways
	}
	for i := range r.run.Gateways {
		node := readings[i*len(readings)/r.run.Gateways]
		r.gateways = append(r.gateways, rehearsal.Gateway{URL: urls[node.Node], Certificates: node.Gateway.Certificates})
		if onNodes {
			r.generators = append(r.generators, node.Node)
		}
	}
	return nil
}

func (r *rehearser) read(ctx context.Context) (*apiv1.WatchRehearsalResponse, []rehearsal.Reading, error) {
	response, err := r.cluster.WatchRehearsal(ctx, r.watch)
	readings := make([]rehearsal.Reading, len(response.GetNodes()))
	for i, node := range response.GetNodes() {
		if err := json.Unmarshal(node.ReadingJson, &readings[i]); err != nil {
			return nil, nil, err
		}
		if tally := readings[i].Tally; tally != nil {
			r.tallies[readings[i].Node] = tally
		}
	}
	return response, readings, err
}

// perform sends the load and completes r.run. Once the load has begun, whatever goes wrong is in the run and not an error.
func (r *rehearser) perform(ctx context.Context) error {
	load, stop := context.WithCancel(ctx)
	defer stop()
	if err := r.begin(load); err != nil {
		return err
	}
	fmt.Fprintf(r.progress, "Rehearsing %s: %s.\n", r.run.Function, r.run.Describe())
	limit, cancel := context.WithTimeout(ctx, r.run.Plan.Length()+r.run.Plan.Patience()+rehearsal.Lease)
	defer cancel()
	for shown := time.Duration(0); !r.gather() && poll.Sleep(limit, r.pace); {
		at := time.Since(r.start)
		if response, readings, err := r.read(limit); err == nil {
			r.history.Add(at, readings, len(response.Unreachable)+len(r.watch.Skip))
		} else if connect.CodeOf(err) == connect.CodeUnauthenticated {
			r.run.InvalidBecause = append(r.run.InvalidBecause, "it was stopped, since its token no longer works")
			break
		}
		if second := at.Truncate(time.Second); second > shown {
			shown = second
			r.showProgress(second)
		}
	}
	if ctx.Err() != nil {
		r.run.StoppedAt = time.Since(r.start)
	}
	if isTerminal(r.progress) {
		fmt.Fprint(r.progress, "\r\x1b[K")
	}
	stop()
	r.finish(context.WithoutCancel(ctx))
	return nil
}

func (r *rehearser) begin(ctx context.Context) error {
	told := r.run.Plan
	if r.generators == nil {
		told.Requests = nil
	}
	planJSON, err := json.Marshal(told)
	if err != nil {
		return err
	}
	r.watch.Id = rand.Text()
	begun, err := r.cluster.BeginRehearsal(ctx, &apiv1.BeginRehearsalRequest{
		Function: r.run.Function, Id: r.watch.Id, PlanJson: planJSON, Generators: r.generators,
	})
	r.start = time.Now()
	if err == nil && r.generators == nil {
		r.own = rehearsal.Generate(ctx, rehearsal.Job{
			Plan: r.run.Plan, Gateways: r.gateways, Pass: begun.Pass, Parts: 1, Start: r.start, MaxOpen: maxOpenRequests,
		})
	}
	return err
}

// gather brings the run's tally up to date, and reports whether it is final.
func (r *rehearser) gather() (done bool) {
	if r.own != nil {
		r.run.Tally = r.own.Tally()
		return r.run.Tally.Done
	}
	r.run.Tally, done = rehearsal.NewTally(r.run.Plan), len(r.tallies) == len(r.generators)
	for node, tally := range r.tallies {
		if r.run.Tally.Merge(tally) != nil {
			delete(r.tallies, node)
		}
		done = done && tally.Done
	}
	return done
}

func (r *rehearser) showProgress(at time.Duration) {
	r.gather()
	total, state := score.Sum(r.run.Tally.Steps), r.history.Moments[len(r.history.Moments)-1].Functions[r.run.Function]
	line := fmt.Sprintf("%4.0f s  %6.0f requests/s  %8s ended  %6s lost  %s",
		at.Seconds(), state.Offered, plot.Grouped(total.Offered()), plot.Percent(total.LostPct()), count(state.Ready, "instance"))
	if isTerminal(r.progress) {
		fmt.Fprint(r.progress, "\r\x1b[K", line)
	} else {
		fmt.Fprintln(r.progress, line)
	}
}

// finish stops the nodes' generators, and collects the last figures and what the cluster has to say.
func (r *rehearser) finish(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, lastReadingPatience)
	defer cancel()
	if r.own != nil {
		<-r.own.Done()
	}
	r.watch.EndedAfter = durationpb.New(time.Since(r.start))
	response, _, err := r.read(ctx)
	if err != nil {
		r.run.Notes = append(r.run.Notes, "The cluster gave no last reading: "+explainError(err))
	}
	r.gather()
	r.run.Moments, r.run.Notes = r.history.Moments, append(r.run.Notes, clusterNotes(response)...)
	unfinished := slices.DeleteFunc(slices.Clone(r.generators), func(node string) bool {
		tally := r.tallies[node]
		return tally != nil && tally.Done && !tally.Lapsed
	})
	if len(unfinished) > 0 {
		r.run.InvalidBecause = append(r.run.InvalidBecause, "part of the load is missing, since touch was lost with "+plot.Some(unfinished))
	}
}

// clusterNotes words the shortfalls, and the first event of each kind for each function.
func clusterNotes(response *apiv1.WatchRehearsalResponse) (notes []string) {
	for _, shortfall := range response.GetShortfalls() {
		notes = append(notes, shortfall.Text)
	}
	told := map[[2]string]bool{}
	for _, node := range response.GetNodes() {
		for _, e := range node.Events {
			if key := [2]string{e.Function, e.Kind}; !told[key] {
				told[key] = true
				notes = append(notes, wordEvent(e))
			}
		}
	}
	return notes[:min(len(notes), maxClusterNotes)]
}
