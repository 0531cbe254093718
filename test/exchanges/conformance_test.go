package exchanges

import (
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/sys/poll"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

// A body of up to wholeBody travels whole, and one of largeBody does not.
const smallBody, wholeBody, largeBody = 20_000, 900_000, 3_000_000

func pause(*exchange) { time.Sleep(300 * time.Millisecond) }

// stall outlasts the time after which a silent node is lost.
func stall(*exchange) { time.Sleep(3 * time.Second) }

func reset(x *exchange) {
	pause(x)
	x.conn.(*net.TCPConn).SetLinger(0)
	x.conn.Close()
}

func always(way) bool      { return true }
func never(way) bool       { return false }
func notDirect(w way) bool { return w.door != byControlPort }

var cases = []struct {
	name string
	errand
	// isWhole says on which ways it must succeed. On the others it must fail. With nil it may do either.
	isWhole func(way) bool
}{
	{"no body", errand{}, always},
	{"whole bodies", errand{upload: wholeBody, download: wholeBody}, always},
	{"no stated length", errand{upload: wholeBody, noLength: true}, always},
	{"a large upload", errand{upload: largeBody}, way.takesUploads},
	{"a large download", errand{download: largeBody}, notDirect},
	{"an early answer", errand{query: "early=1", upload: wholeBody, download: 10}, always},
	{"an early answer to a large upload", errand{query: "early=1", upload: largeBody, download: 10, midUpload: pause}, way.takesUploads},
	{"a request's trailer", errand{upload: smallBody, noLength: true, trailer: announced}, way.takesUploads},
	{"a request's trailer after a length", errand{upload: smallBody, trailer: announced}, way.takesUploads},
	{"a trailer that was not announced", errand{upload: smallBody, noLength: true, trailer: unannounced}, way.takesUploads},
	{"the same after a length", errand{upload: smallBody, trailer: unannounced}, way.takesUploads},
	{"the same after a large length", errand{upload: largeBody, trailer: unannounced}, func(w way) bool {
		return w.takesUploads() && (!w.http2 || w.witness == h2cServer) // the other has been told the length
	}},
	{"an answer's trailer", errand{query: "trailer=1", download: smallBody}, notDirect},
	{"a slow witness", errand{query: "slowly=1", upload: wholeBody, download: wholeBody}, always},
	{"a slow client", errand{upload: wholeBody, noLength: true, download: wholeBody, midUpload: pause, midDownload: pause}, always},
	{"a stalled sender", errand{upload: wholeBody, noLength: true, midUpload: stall}, always},
	{"a stalled reader", errand{download: wholeBody, midDownload: stall}, always},
	{"the client resets its upload", errand{upload: wholeBody, noLength: true, midUpload: reset}, never},
	{"the client resets a large upload", errand{upload: largeBody, midUpload: reset}, never},
	{"the client resets its download", errand{query: "slowly=1", download: wholeBody, midDownload: reset}, nil},
	{"the witness aborts the upload", errand{query: "fail=upload", upload: wholeBody}, never},
	{"the witness aborts before its head", errand{query: "fail=head", upload: smallBody}, never},
	{"the witness aborts its answer", errand{query: "fail=answer", download: smallBody}, never},
}

// In each of the stages an exchange waits at the ledger's gate.
var stages = []errand{
	{upload: smallBody, noLength: true, download: smallBody, midUpload: func(x *exchange) { x.note(x.id, "holds") }},
	{upload: smallBody, download: smallBody, query: "hold=head"},
	{upload: smallBody, download: smallBody, query: "hold=answer"},
}

func TestRequestRunsAtMostOnceAndEndsWholeOrInAnErrorOnEveryWay(t *testing.T) {
	t.Parallel()
	c := openCourt(t)
	var all []*exchange
	for _, each := range cases {
		t.Run(each.name, func(t *testing.T) { all = append(all, c.try(t, c.ways, each.errand, each.isWhole)...) })
	}
	for how, signal := range map[string]syscall.Signal{"death": syscall.SIGKILL, "freeze": syscall.SIGSTOP} {
		for who, node := range map[string]*local.Node{"the witnesses": nil, "the serving node": c.serving, "the entry node": c.entry} {
			t.Run("a "+how+" of "+who, func(t *testing.T) { all = append(all, c.strikeAtEachStage(t, node, signal)...) })
		}
	}
	for _, x := range all { // a second run may come late
		x.judge(t)
	}
}

// try runs an errand on all the ways at once.
func (c *court) try(t *testing.T, ways []way, e errand, isWhole func(way) bool) (all []*exchange) {
	var running sync.WaitGroup
	for _, w := range ways {
		x := c.newExchange(w, e)
		all = append(all, x)
		running.Go(func() {
			x.run(t)
			for began := time.Now(); errors.Is(x.failure, errNoRoom) && time.Since(began) < hangsAfter; x.run(t) {
				pause(x)
			}
		})
	}
	running.Wait()
	for _, x := range all {
		if isWhole != nil && isWhole(x.way) != (x.failure == nil) {
			t.Errorf("%v ended with the error %v", x.way, x.failure)
		}
		if x.failure == nil || x.runs(x.id) > 0 && x.query == "" {
			await(t, x, "has not seen its request end", func() bool { return len(x.said(x.id, "got "))+len(x.said(x.id, "cut")) > 0 })
		}
		if x.failure == nil && len(x.said(x.id, "cut")) > 0 {
			t.Errorf("%v was answered, and its request was cut", x.way)
		}
		x.judge(t)
	}
	return all
}

func await(t *testing.T, x *exchange, otherwise string, done func() bool) {
	t.Helper()
	clustertest.Eventually(t, func() error {
		if !done() {
			return fmt.Errorf("%v %s", x.way, otherwise)
		}
		return nil
	})
}

// strikeAtEachStage signals a node, or with nil the witnesses, while each way has an exchange in each stage.
func (c *court) strikeAtEachStage(t *testing.T, node *local.Node, signal syscall.Signal) (all []*exchange) {
	c.awaitServing(t)
	var running sync.WaitGroup
	defer running.Wait()
	c.gate.Lock()
	openGate := sync.OnceFunc(c.gate.Unlock)
	defer openGate()
	ended := map[*exchange]chan struct{}{}
	for _, w := range c.ways {
		for _, stage := range stages {
			x, end := c.newExchange(w, stage), make(chan struct{})
			all, ended[x] = append(all, x), end
			running.Go(func() { x.run(t); close(end) })
		}
	}
	for _, x := range all {
		await(t, x, "has not reached its stage", func() bool {
			return len(x.said(x.id, "holds")) > 0 && (x.runs(x.id) > 0 || !x.takesUploads()) || poll.Closed(ended[x])
		})
		if poll.Closed(ended[x]) && !errors.Is(x.failure, errNoRoom) {
			t.Errorf("%v ended before the fault, with %v", x.way, x.failure)
		}
	}
	c.strike(t, node, signal)
	stall(nil)
	openGate()
	for _, x := range all {
		if x.node == node && signal == syscall.SIGSTOP { // it alone must wait for the thaw
			continue
		}
		<-ended[x]
		bystander, begun := node == c.entry && x.node != node, x.takesUploads() || x.midUpload == nil
		if bystander && x.failure != nil && !errors.Is(x.failure, errNoRoom) || !bystander && begun && x.failure == nil {
			t.Errorf("%v, at %q, ended with the error %v", x.way, x.query, x.failure)
		}
	}
	if node != nil && signal == syscall.SIGSTOP {
		must(t, node.Resume())
	} else if node != nil {
		clustertest.Restart(t, node)
	}
	running.Wait()
	for _, x := range all {
		x.judge(t)
	}
	return all
}

func (c *court) strike(t *testing.T, node *local.Node, signal syscall.Signal) {
	switch {
	case node != nil && signal == syscall.SIGSTOP:
		must(t, node.Pause())
	case node != nil:
		must(t, node.Kill())
	default:
		status, err := c.serving.Client().NodeStatus(t.Context(), &apiv1.NodeStatusRequest{})
		must(t, err)
		for _, in := range status.Instances {
			if in.Pid > 0 && !strings.HasPrefix(in.Function, "caller") {
				must(t, syscall.Kill(int(in.Pid), signal))
			}
		}
	}
}
