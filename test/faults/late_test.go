package faults_test

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/api/client"
	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

// This shows that the tests can fail: with it a history was illegal after 186 calls. It is off because they then do. Use it
// after changing them. See journal/decisions/commands.md.
var bareCopies = flag.Bool("bare-copies", false, "take from each late command what marks it as late; TestLateCommandUndoesNothing must then fail")

// An operator gives commands for one function, and for a secret of the same name.
type operator struct {
	*client.Client
	t    *testing.T
	name string
}

var dataVersions atomic.Int64

func (o operator) deploy(quota int) (*apiv1.Function, error) {
	fn, module := wasmtest.Checkout(o.t, 8)
	fn.Name, fn.Quota, fn.Deadline = o.name, quota, 5*time.Second
	fn.Env["DATA_VERSION"] = fmt.Sprint(dataVersions.Add(1))
	return o.Deploy(o.t.Context(), fn, module, nil)
}

func (o operator) refresh() (*apiv1.Function, error) {
	return o.Refresh(o.t.Context(), &apiv1.RefreshRequest{Function: o.name, Input: fmt.Appendln(nil, 7, 100+dataVersions.Add(1))}, nil)
}

func (o operator) addWindow(id string, instances int) error {
	start := time.Now().Add(2 * time.Hour)
	return errOf(o.AddWindow(o.t.Context(), &apiv1.Window{
		Function: o.name, Id: id, Instances: int32(instances), Start: timestamppb.New(start), End: timestamppb.New(start.Add(time.Hour)),
	}))
}

// held returns the total of the hold that wins among those that the nodes know of.
func (o operator) held(status *apiv1.StatusResponse) (total int32) {
	var order int64
	for _, node := range status.Nodes {
		if f := node.Functions[o.name]; f.GetHoldOrder() > order {
			total, order = f.Held, f.HoldOrder
		}
	}
	return total
}

func errOf[T any](_ T, err error) error { return err }

// spare is a node that no command is sent to, and that has no vote.
const spare = "s0-n4"

// do gives a command that is worded as in "traffic 2".
func (o operator) do(words string) error {
	ctx := o.t.Context()
	var verb string
	var n int
	fmt.Sscan(words, &verb, &n)
	switch verb {
	case "deploy":
		return errOf(o.deploy(n))
	case "refresh":
		return errOf(o.refresh())
	case "traffic":
		return errOf(o.SetTraffic(ctx, o.name, map[int32]int32{int32(n): 100}))
	case "rollback":
		return errOf(o.Rollback(ctx, o.name))
	case "delete":
		return errOf(o.DeleteFunction(ctx, o.name))
	case "set-secret":
		return errOf(o.SetSecret(ctx, o.name, []byte(words)))
	case "delete-secret":
		return errOf(o.DeleteSecret(ctx, o.name, false))
	case "schedule":
		return o.addWindow("sale", n)
	case "unschedule":
		return o.RemoveWindow(ctx, o.name, "sale")
	case "scale", "scale-impatiently":
		request := trial.Hold(o.name, n)
		if verb != "scale" {
			request.Within = durationpb.New(5 * time.Second)
		}
		result, err := o.Scale(ctx, request)
		if err == nil && result.Outcome != apiv1.OutcomeReady {
			err = errors.New(result.Reason)
		}
		return err
	case "drain":
		return o.Drain(ctx, spare, time.Minute)
	case "resume":
		return o.Resume(ctx, spare)
	}
	panic(words)
}

// state words all that commands can have changed.
func (o operator) state() (state string) {
	ctx := o.t.Context()
	clustertest.Eventually(o.t, func() error {
		revisions, err := o.Revisions(ctx, o.name)
		if connect.CodeOf(err) == connect.CodeNotFound {
			err = nil
		}
		windows, noWindows := o.Windows(ctx, "")
		secrets, noSecrets := o.Secrets(ctx)
		status, noStatus := o.Status(ctx)
		if err := errors.Join(err, noWindows, noSecrets, noStatus); err != nil {
			return err
		}
		if stale := revisions.GetCatalogError() + windows.CatalogError + secrets.CatalogError; stale != "" {
			return errors.New(stale)
		}
		state = fmt.Sprint("held ", o.held(status))
		for _, r := range revisions.GetRevisions() {
			state += fmt.Sprintf(", revision %d=%d", r.Number, r.Percent)
		}
		for _, w := range windows.Windows {
			state += fmt.Sprintf(", window %s of %d", w.Id, w.Instances)
		}
		for _, s := range secrets.Secrets {
			state += fmt.Sprint(", secret ", s.Version)
		}
		for _, f := range status.Functions {
			state += fmt.Sprint(", quota ", f.Quota)
		}
		at := slices.IndexFunc(status.Nodes, func(node *apiv1.NodeStatusResponse) bool { return node.Name == spare })
		if at < 0 {
			return errors.New(spare + " did not answer")
		}
		state += fmt.Sprint(", draining ", status.Nodes[at].Draining)
		return nil
	})
	return state
}

// freezeNow returns once every thread has stopped, which on a busy machine is well after the signal.
func freezeNow(node *local.Node) error {
	running := func(path string) bool {
		stat, err := os.ReadFile(path)
		return err == nil && !strings.Contains(string(stat), ") T ")
	}
	err := node.Pause()
	// A thread that is starting a child stays in the kernel, where it reads no request either.
	for patience := time.Now().Add(5 * time.Second); err == nil && time.Now().Before(patience); {
		threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", node.PID()))
		if !slices.ContainsFunc(threads, running) {
			break
		}
		time.Sleep(time.Millisecond)
	}
	return err
}

// Each command reaches a node that freezes before it has read it. Its client either
// repeats it on another node or gives up. The node wakes after later commands.
func TestLateCommandUndoesNothing(t *testing.T) {
	const repeated, abandoned = true, false
	type race struct {
		before, late string
		repeat       bool
		later        string
	}
	for name, races := range map[string][]race{
		"traffic": {
			{"deploy 4, deploy 4, traffic 1", "traffic 2", repeated, "rollback"},
			{"", "traffic 2", abandoned, "traffic 1"}, // which finds nothing to do
			{"traffic 2", "rollback", repeated, "traffic 2"},
		},
		"deploy": {
			{"deploy 4", "deploy 5", abandoned, "deploy 6"},
			{"", "refresh", abandoned, "deploy 7"},
			{"", "deploy 5", abandoned, "delete"},
		},
		"delete": {
			{"deploy 4", "delete", repeated, "deploy 5"},
			{"", "delete", abandoned, "schedule 1"},
			{"unschedule", "schedule 2", abandoned, "delete, deploy 6"},
		},
		"secret and schedule": {
			{"deploy 4", "set-secret", repeated, "set-secret"},
			{"", "set-secret", abandoned, "delete-secret"},
			{"set-secret", "delete-secret", repeated, "set-secret"},
			{"", "schedule 2", repeated, "unschedule"},
			{"schedule 1", "unschedule", abandoned, "schedule 3"},
		},
		"scale and drain": {
			{"deploy 20", "scale 1", repeated, "scale 3"},
			{"", "scale-impatiently 1", abandoned, "scale 2"},
			{"", "drain", abandoned, "resume"},
			{"", "resume", repeated, "drain"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := clustertest.Start(t, local.Config{Sites: []int{5}})
			direct, sleeper := operator{cluster.Client(), t, checkout}, cluster.Node("s0-n3")
			doAll := func(commands string) {
				for words := range strings.FieldsFuncSeq(commands, func(r rune) bool { return r == ',' }) {
					must(t, direct.do(words))
				}
			}
			for _, r := range races {
				doAll(r.before)
				var taken atomic.Bool
				delivered := make(chan error, 1)
				freeze := func(call delayedCall) bool {
					if taken.Swap(true) {
						return false
					}
					if call.node = sleeper; *bareCopies { // even if the other node was quicker to answer a ping
						call = call.bare()
					}
					frozen := freezeNow(sleeper)
					go func() { delivered <- errors.Join(frozen, call.deliver(t)) }()
					return true
				}
				urls := []string{startRelay(t, cluster, sleeper, freeze)}
				if r.repeat {
					urls = append(urls, startRelay(t, cluster, cluster.Nodes[0], freeze))
				}
				if err := (operator{client.New(cluster.APIToken(), urls...), t, checkout}).do(r.late); (err == nil) != r.repeat || !taken.Load() {
					t.Fatalf("%+v: the late command ended with %v; it reached the node: %v", r, err, taken.Load())
				}
				doAll(r.later)
				confirmed := direct.state()
				must(t, errors.Join(sleeper.Resume(), <-delivered))
				if now := direct.state(); now != confirmed {
					t.Errorf("%+v:\nconfirmed was %s,\nand now it is %s", r, confirmed, now)
				}
			}
		})
	}
}

// The node may have been started again, and have instances on the rights that a removal would take.
func TestLateRemovalSparesANodeThatHasComeBack(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, local.Config{Sites: []int{5}})
	ctx, node, via := t.Context(), cluster.Node(spare), cluster.Nodes[0].Client()
	must(t, node.Kill())
	begun, err := via.Begin(ctx, &apiv1.BeginRequest{})
	must(t, err)
	clustertest.Restart(t, node)
	must(t, node.Pause()) // so that it does not answer for itself
	_, err = via.RemoveNode(ctx, &apiv1.RemoveNodeRequest{Name: spare, Command: &apiv1.Command{Id: "late", Since: begun.Since}})
	if connect.CodeOf(err) != connect.CodeAborted {
		t.Fatalf("the late removal ended with %v", err)
	}
	must(t, node.Kill())
	must(t, cluster.Client().RemoveNode(ctx, spare))
}

func TestOneWrongClockErasesNoWindow(t *testing.T) {
	cluster, clocks := startWithClocks(t, local.Config{Sites: []int{3}})
	ahead := operator{client.New(cluster.APIToken(), cluster.Nodes[0].ControlURL()), t, checkout}
	must(t, ahead.do("deploy 4"))
	must(t, ahead.addWindow("first", 1))
	expect := func(want string) {
		t.Helper()
		list, err := ahead.Windows(t.Context(), checkout)
		must(t, err)
		var ids []string
		for _, w := range list.Windows {
			ids = append(ids, w.Id)
		}
		if got := strings.Join(ids, " "); got != want {
			t.Fatalf("the windows are %q, not %q", got, want)
		}
	}
	setClock(t, filepath.Join(clocks, "s0-n0"), 30*time.Hour)
	must(t, ahead.addWindow("second", 1))
	expect("first second")

	// Once most clocks agree, windows that are long over do go.
	setClock(t, filepath.Join(clocks, "s0-n1"), 30*time.Hour)
	start := time.Now().Add(40 * time.Hour)
	must(t, errOf(ahead.AddWindow(t.Context(), &apiv1.Window{
		Function: checkout, Id: "third", Instances: 1, Start: timestamppb.New(start), End: timestamppb.New(start.Add(time.Hour)),
	})))
	expect("third")
}

// startWithClocks returns a cluster, and the folder of its nodes' files for setClock.
func startWithClocks(t *testing.T, config local.Config) (cluster *local.Cluster, clocks string) {
	clocks = giveClocks(t, &config)
	t.Parallel()
	return clustertest.Start(t, config), clocks
}

// A node that restarts finds the request finished in the catalog, and by its own clock long over.
func TestOneWrongClockEndsNoHold(t *testing.T) {
	cluster, clocks := startWithClocks(t, local.Config{Sites: []int{4}})
	o, node := operator{cluster.Client(), t, checkout}, cluster.Node("s0-n3")
	must(t, o.do("deploy 8"))
	result, err := o.Scale(t.Context(), trial.Hold(checkout, 2))
	must(t, err)
	clustertest.Eventually(t, func() error {
		record, err := node.Client().GetScaleOut(t.Context(), &apiv1.GetScaleOutRequest{Id: result.Id})
		if record.GetScaleOut().GetOutcome() != apiv1.OutcomeReady {
			return fmt.Errorf("the record is %v (%v)", record, err)
		}
		return nil
	})
	setClock(t, filepath.Join(clocks, node.Name), 30*time.Hour)
	clustertest.Restart(t, node)
	clustertest.Eventually(t, func() error {
		status, err := node.Client().NodeStatus(t.Context(), &apiv1.NodeStatusRequest{})
		if held := status.GetFunctions()[checkout].GetHeld(); held != 2 {
			return fmt.Errorf("%s holds %d (%v)", node.Name, held, err)
		}
		return nil
	})
}
