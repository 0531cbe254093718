package api

import (
	"context"
	"fmt"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/control/catalog/catalogtest"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/snapshot"
)

// A farHolder is a node of which each answer would take a long round trip.
type farHolder struct {
	apiv1.NodeServiceHandler
	stored []string
	asked  atomic.Int32
}

func (h *farHolder) NodeStatus(context.Context, *apiv1.NodeStatusRequest) (*apiv1.NodeStatusResponse, error) {
	h.asked.Add(1)
	return &apiv1.NodeStatusResponse{Name: "far", Stored: h.stored}, nil
}

func TestRemovalDoesNotAskAHolderOnceForEachRevision(t *testing.T) {
	const functions = 20
	store := catalogtest.Start(t, catalog.Member{Name: "far", Site: "a"}, catalog.Member{Name: "dead", Site: "b"})[0].Catalog
	holder := &farHolder{}
	publishOn := func(name string, nodes ...string) string {
		m := snapshot.Manifest{Runtime: manifest.RuntimeWasm, CodeBytes: 1, MemoryBytes: snapshot.ChunkSize, State: []byte(name)}
		if _, err := store.PublishSince(t.Context(), math.MaxInt64, manifest.New(name), m, nodes, catalog.Rollout{Since: math.MaxInt64}); err != nil {
			t.Fatal(err)
		}
		return m.ID().String()
	}
	for i := range functions {
		holder.stored = append(holder.stored, publishOn(fmt.Sprint("shop", i), "dead", "far"))
	}
	mux := http.NewServeMux()
	mux.Handle(apiv1.NewNodeServiceHandler(holder))
	far := httptest.NewServer(mux)
	defer far.Close()
	s := NewServer(Config{Name: "here", Catalog: store, Peers: NewPeers(func(_ context.Context, node string) (net.Conn, error) {
		if node != "far" {
			return nil, net.ErrClosed
		}
		return net.Dial("tcp", far.Listener.Addr().String())
	})})

	if err := s.checkNotLastHolder(t.Context(), "dead"); err != nil || holder.asked.Load() > functions/4 {
		t.Errorf("the other holder was asked %d times, with the result %v", holder.asked.Load(), err)
	}
	publishOn("zoo", "dead", "far")
	if err := s.checkNotLastHolder(t.Context(), "dead"); err == nil || !strings.Contains(err.Error(), "of zoo") {
		t.Errorf("with a revision that the other holder lacks: %v", err)
	}
}

// A staleConn leads to a machine that may have lost power since, which only a write finds out.
type staleConn struct {
	net.Conn
	boots  *atomic.Int32
	dialed int32
}

func (c staleConn) Write(data []byte) (int, error) {
	if c.boots.Load() != c.dialed {
		c.Close()
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestNodeThatIsBackFromALossOfPowerIsNotRemoved(t *testing.T) {
	store := catalogtest.Start(t, catalog.Member{Name: "here", Site: "a"}, catalog.Member{Name: "far", Site: "b"})[0].Catalog
	mux := http.NewServeMux()
	mux.Handle(apiv1.NewNodeServiceHandler(&farHolder{}))
	far := httptest.NewServer(mux)
	defer far.Close()
	var boots atomic.Int32
	s := NewServer(Config{Name: "here", Catalog: store, Peers: NewPeers(func(context.Context, string) (net.Conn, error) {
		conn, err := net.Dial("tcp", far.Listener.Addr().String())
		return staleConn{conn, &boots, boots.Load()}, err
	})})

	for range 2 {
		if _, err := s.RemoveNode(t.Context(), &apiv1.RemoveNodeRequest{Name: "far", DiskLost: true}); err == nil || !strings.Contains(err.Error(), "is running") {
			t.Fatalf("after %d losses of power the removal ended with %v", boots.Load(), err)
		}
		boots.Add(1)
	}
}
