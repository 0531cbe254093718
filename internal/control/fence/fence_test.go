package fence

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/control/catalog/catalogtest"
	"github.com/forktree/forktree/internal/peer/transport"
	"github.com/forktree/forktree/internal/plan/fencing"
	"github.com/forktree/forktree/internal/sys/poll"
)

var nobodyReaches = inquiry{
	canvass: func() map[string]string { return nil },
	wills:   func() map[string][]fencing.Bequest { return nil },
}

// The decision rests on probes that were sent into a cut, and waited there until they timed out.
func TestNodeThatIsBackAfterItsLastRoundOfProbesIsSpared(t *testing.T) {
	for name, c := range map[string]struct {
		lost      int64 // further probes of its gateway
		peerPort  bool
		wantAlive bool
	}{
		"its gateway is back":           {lost: 0, wantAlive: true},
		"its gateway is about to be":    {lost: 2, wantAlive: true},
		"only its peer port is back":    {lost: math.MaxInt64, peerPort: true, wantAlive: true},
		"it stays silent on both ports": {lost: math.MaxInt64},
	} {
		t.Run(name, func(t *testing.T) {
			var probes atomic.Int64
			gateway := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
				if probes.Add(1) <= c.lost {
					<-r.Context().Done()
				}
			}))
			t.Cleanup(gateway.Close)
			nodes := catalogtest.Start(t,
				catalog.Member{Name: "lead", Site: "oslo"},
				catalog.Member{Name: "suspect", Site: "oslo", GatewayURL: gateway.URL})
			lead, suspect := nodes[0], nodes[1]
			if c.peerPort {
				suspect.Transport.Handle(Protocol, new(Witness).Serve)
			} else {
				suspect.Transport.Close()
			}
			command := filepath.Join(t.TempDir(), "command")
			if err := os.WriteFile(command, []byte("#!/bin/sh\ntouch \"$0.ran\"\n"), 0o700); err != nil {
				t.Fatal(err)
			}
			incarnation, err := lead.Catalog.Incarnation(t.Context(), "suspect")
			if err != nil {
				t.Fatal(err)
			}

			w := &watcher{Config: Config{
				Commands: Commands{PowerOff: command},
				Name:     "lead", Catalog: lead.Catalog, Transport: lead.Transport, Witness: new(Witness), Log: slog.New(slog.DiscardHandler),
			}}
			decided := time.Now()
			err = w.fence(t.Context(), fencing.Decision{Suspect: fencing.Suspect{Node: "suspect", Incarnation: incarnation}, Action: fencing.PowerOff}, nobodyReaches)
			for err == errHeldUp { // the lead tries again too
				err = w.fence(t.Context(), fencing.Decision{Suspect: fencing.Suspect{Node: "suspect", Incarnation: incarnation}, Action: fencing.PowerOff}, nobodyReaches)
			}
			_, ran := os.Stat(command + ".ran")
			if alive := errors.Is(ran, os.ErrNotExist); alive != c.wantAlive || (err != nil) != c.wantAlive {
				t.Errorf("spared: %t, want %t; fencing ended with %v", alive, c.wantAlive, err)
			}
			if took := time.Since(decided); ran == nil && took < fencing.LastLook {
				t.Errorf("it was off %v after the decision, before the patience was over", took)
			}
		})
	}
}

// Only errBack starts the node's silence again.
func TestNodeThatIsBackIsHeardThoughEtcdFails(t *testing.T) {
	gateway := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	t.Cleanup(gateway.Close)
	nodes := catalogtest.Start(t,
		catalog.Member{Name: "voter", Site: "oslo"},
		catalog.Member{Name: "lead", Site: "oslo"},
		catalog.Member{Name: "suspect", Site: "oslo", GatewayURL: gateway.URL})
	lead := nodes[1]
	nodes[0].Catalog.Close()

	w := &watcher{Config: Config{
		Commands: Commands{PowerOff: "/bin/false"},
		Name:     "lead", Catalog: lead.Catalog, Transport: lead.Transport, Witness: new(Witness), Log: slog.New(slog.DiscardHandler),
	}}
	if err := w.fence(t.Context(), fencing.Decision{Suspect: fencing.Suspect{Node: "suspect"}, Action: fencing.PowerOff}, nobodyReaches); err != errBack {
		t.Errorf("fencing ended with %v", err)
	}
}

// One suspect answers another site on its peer port, and one its own site on its gateway. The third is dead, as is one of those that are asked.
func TestAnyMemberThatReachesEitherPortSpeaksForANode(t *testing.T) {
	gateway := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	t.Cleanup(gateway.Close)
	nodes := catalogtest.Start(t,
		catalog.Member{Name: "lead", Site: "oslo"},
		catalog.Member{Name: "far", Site: "lima"},
		catalog.Member{Name: "by-peer-port", Site: "rome"},
		catalog.Member{Name: "by-gateway", Site: "lima", GatewayURL: gateway.URL},
		catalog.Member{Name: "dead", Site: "rome"},
		catalog.Member{Name: "gone", Site: "lima"})
	for _, n := range nodes[:3] {
		n.Transport.Handle(Protocol, (&Witness{Transport: n.Transport}).Serve)
	}
	for _, n := range nodes[3:] {
		n.Transport.Close()
	}
	var decisions []fencing.Decision
	for _, n := range nodes[2:5] {
		decisions = append(decisions, fencing.Decision{Suspect: fencing.Suspect{Node: n.Self.Name}, Action: fencing.PowerOff})
	}

	w := &watcher{Config: Config{Name: "lead", Catalog: nodes[0].Catalog, Transport: nodes[0].Transport}}
	got, want := w.canvassFleet(t.Context(), decisions, nil), map[string]string{"by-peer-port": "far", "by-gateway": "far"}
	if !maps.Equal(got, want) {
		t.Errorf("reached by: %v, want %v", got, want)
	}
	// This is what an older witness does with every URL.
	if reply := probeGateway(t.Context(), peerScheme+nodes[1].Self.PeerAddr+"/far"); reply != fencing.Silent {
		t.Errorf("a peer port, taken for a gateway, gives %v", reply)
	}
}

// The command takes three seconds to log in, and the node is back once it has started.
func TestCommandIsKilledIfItsNodeComesBack(t *testing.T) {
	nodes := catalogtest.Start(t, catalog.Member{Name: "lead", Site: "oslo"}, catalog.Member{Name: "suspect", Site: "oslo"})
	lead, suspect := nodes[0], nodes[1]
	command := filepath.Join(t.TempDir(), "command")
	if err := os.WriteFile(command, []byte("#!/bin/sh\ntouch \"$0.began\"\nsleep 30\ntouch \"$0.ran\"\n"), 0o700); err != nil {
		t.Fatal(err)
	}
	incarnation, err := lead.Catalog.Incarnation(t.Context(), "suspect")
	if err != nil {
		t.Fatal(err)
	}
	go func() { // until it handles the protocol, every probe fails
		for poll.Sleep(t.Context(), 10*time.Millisecond) {
			if _, err := os.Stat(command + ".began"); err == nil {
				suspect.Transport.Handle(Protocol, new(Witness).Serve)
				return
			}
		}
	}()

	w := &watcher{Config: Config{
		Commands: Commands{PowerOff: command},
		Name:     "lead", Catalog: lead.Catalog, Transport: lead.Transport, Witness: new(Witness), Log: slog.New(slog.DiscardHandler),
	}}
	err = w.fence(t.Context(), fencing.Decision{Suspect: fencing.Suspect{Node: "suspect", Incarnation: incarnation}, Action: fencing.PowerOff}, nobodyReaches)
	for err == errHeldUp { // the lead tries again too
		err = w.fence(t.Context(), fencing.Decision{Suspect: fencing.Suspect{Node: "suspect", Incarnation: incarnation}, Action: fencing.PowerOff}, nobodyReaches)
	}
	_, began := os.Stat(command + ".began")
	if _, ran := os.Stat(command + ".ran"); began != nil || ran == nil || !errors.Is(err, errBack) {
		t.Errorf("the command began: %t, and acted: %t; fencing ended with %v", began == nil, ran == nil, err)
	}
}

func TestMachineWithItsAddressInAnotherSiteSparesNoDeadNode(t *testing.T) {
	gateway := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	t.Cleanup(gateway.Close)
	nodes := catalogtest.Start(t,
		catalog.Member{Name: "lead", Site: "oslo"},
		catalog.Member{Name: "twin", Site: "lima"},
		catalog.Member{Name: "dead", Site: "rome", GatewayURL: gateway.URL})
	nodes[1].Transport.Handle(Protocol, (&Witness{Transport: nodes[1].Transport}).Serve)
	nodes[2].Transport.Close()

	w := &watcher{Config: Config{Name: "lead", Catalog: nodes[0].Catalog, Transport: nodes[0].Transport}}
	decision := fencing.Decision{Suspect: fencing.Suspect{Node: "dead"}, Action: fencing.PowerOff}
	if reachedBy := w.canvassFleet(t.Context(), []fencing.Decision{decision}, nil); len(reachedBy) > 0 {
		t.Errorf("reached by: %v", reachedBy)
	}
}

type fixedLedger map[string]catalog.Holding

func (l fixedLedger) Holdings(context.Context) (map[string]catalog.Holding, error) {
	return maps.Clone(l), nil
}

func (l fixedLedger) HoldingsOf(_ context.Context, nodes []string) (map[string]catalog.Holding, error) {
	some := map[string]catalog.Holding{}
	for _, node := range nodes {
		some[node] = l[node]
	}
	return some, nil
}

func TestSuspectThatOthersReachHidesNoDeadNode(t *testing.T) {
	supplies := map[string]fencing.Supply{"shop": {Minted: 4, Quota: 4, Held: 3}}
	holdings := map[string]catalog.Holding{"cut": {Rights: map[string]int{"shop": 1}}, "dead": {Rights: map[string]int{"shop": 1}}}
	w := &watcher{Config: Config{Supplies: func() map[string]fencing.Supply { return supplies }}, reachedBy: map[string]string{"cut": "far"}}
	w.fencer.Review(0, 0, fencing.Reach{}, supplies, []fencing.Suspect{{Node: "cut", Rights: holdings["cut"].Rights}})
	if probed, _, err := w.candidates(t.Context(), fixedLedger(holdings)); len(probed) != len(holdings) {
		t.Errorf("only %v are probed: %v", probed, err)
	}
	if !w.explain([]string{"cut", "dead"}, holdings) {
		t.Error("all are probed, though the dead node is known")
	}
}

// A sparseNetwork has a path to one address only.
type sparseNetwork struct {
	transport.TCP
	open string
}

func (n sparseNetwork) Dial(ctx context.Context, addr string) (net.Conn, error) {
	if addr != n.open {
		return nil, os.ErrDeadlineExceeded
	}
	return n.TCP.Dial(ctx, addr)
}

// Each node can dial only the one before it.
func TestMemberThatIsCutFromTheLeadSpeaksForANodeThroughOthers(t *testing.T) {
	nodes := catalogtest.Start(t,
		catalog.Member{Name: "selling", Site: "rome"},
		catalog.Member{Name: "further", Site: "lima"},
		catalog.Member{Name: "cut", Site: "lima"},
		catalog.Member{Name: "near", Site: "oslo"},
		catalog.Member{Name: "lead", Site: "oslo"},
		catalog.Member{Name: "dead", Site: "rome"},
		catalog.Member{Name: "gone", Site: "rome"})
	var peers *transport.Transport
	var network sparseNetwork
	for _, n := range nodes[:5] {
		own, err := transport.New(transport.Config{Listen: "127.0.0.1:0", Network: network, Credentials: n.Credentials})
		if err != nil {
			t.Fatal(err)
		}
		defer own.Close()
		n.Transport.Handle(Protocol, (&Witness{Transport: own}).Serve)
		peers, network.open = own, n.Self.PeerAddr
	}
	w := &watcher{Config: Config{Name: "lead", Catalog: nodes[4].Catalog, Transport: peers}}
	decisions := []fencing.Decision{
		{Suspect: fencing.Suspect{Node: "selling"}, Action: fencing.PowerOff},
		{Suspect: fencing.Suspect{Node: "dead"}, Action: fencing.PowerOff},
	}
	got, want := w.canvassFleet(t.Context(), decisions, []string{"cut", "selling", "dead"}), map[string]string{"selling": "further"}
	if !maps.Equal(got, want) {
		t.Errorf("reached by: %v, want %v", got, want)
	}
}
