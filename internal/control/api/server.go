// Package api serves the control API, which proto/ defines. Any node answers
// for the whole fleet, from its cached catalog and by asking the other nodes.
package api

import (
	"fmt"
	"net/http"
	"net/http/pprof"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/control/publish"
	"github.com/forktree/forktree/internal/memory/depot"
	"github.com/forktree/forktree/internal/peer/identity"
	"github.com/forktree/forktree/internal/peer/wallclock"
	"github.com/forktree/forktree/internal/runtime/calls"
	"github.com/forktree/forktree/internal/runtime/output"
	"github.com/forktree/forktree/internal/telemetry/event"
)

const (
	maxDeployBytes  = 256 << 20 // of one call; larger code is uploaded first
	maxRequestBytes = 1 << 20
	maxAnswerBytes  = 32 << 20 // from another node

	// The calls that a node has under way at once.
	maxDeploys, maxScaleOuts = 8, 256
)

// Config connects the API to its node. Only Dashboard may be left out.
type Config struct {
	Name, Site string
	Backend    Backend
	Catalog    *catalog.Catalog
	Clock      *wallclock.Clock
	Depot      *depot.Depot
	Events     *event.Log
	Output     *output.Log
	Sealer     identity.Sealer
	Publisher  *publish.Publisher
	Peers      *Peers
	Metrics    http.Handler
	Calls      *calls.Listener
	// Hosts and Domain are as in gateway.Hosts.
	Hosts  map[string]string
	Domain string
	// Token is the API token that the control port demands.
	Token string
	// Dashboard serves the dashboard's page.
	Dashboard http.Handler
}

// A Server is one node's API.
type Server struct {
	config  Config
	started time.Time
	guard   guard
	deploys turnstile
	scales  turnstile
	uploads uploads
	sweeper sweeper
	digest  digest

	stopping, finishing atomic.Bool  // see AnnounceStop and FinishCalls
	writes              atomic.Int64 // that are under way
}

// NewServer returns a server that runs nothing until its handlers are called.
func NewServer(config Config) *Server {
	return &Server{config: config, started: time.Now(), guard: newGuard(config.Token), deploys: make(turnstile, maxDeploys), scales: make(turnstile, maxScaleOuts)}
}

// Control is the handler for the control port. Nothing on it works without the token.
func (s *Server) Control() http.Handler {
	private := http.NewServeMux()
	private.Handle(apiv1.NewFleetServiceHandler(s, handling(maxDeployBytes)))
	private.Handle(apiv1.NewReleaseServiceHandler(s, handling(maxDeployBytes)))
	private.Handle(apiv1.NewAuthorServiceHandler(s, handling(maxRequestBytes)))
	private.Handle(apiv1.NewNodeServiceHandler(s, handling(maxRequestBytes)))
	private.Handle(apiv1.NewOperatorServiceHandler(s, handling(maxRequestBytes)))
	private.Handle("POST "+apiv1.UploadPath, &s.uploads)
	private.HandleFunc("POST "+apiv1.InvokePath+"{function}", s.invoke)
	private.Handle("GET /metrics", s.config.Metrics)
	private.HandleFunc("/debug/pprof/", pprof.Index)
	private.HandleFunc("/debug/pprof/profile", pprof.Profile)
	private.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
	private.HandleFunc("/debug/pprof/trace", pprof.Trace)

	mux := http.NewServeMux()
	mux.Handle("/", s.guard.operators(private))
	if page := s.config.Dashboard; page != nil {
		mux.Handle("GET /{$}", s.guard.viewers(page))
		mux.Handle("GET "+dashboardPath+"{$}", s.guard.viewers(page))
		mux.Handle("GET "+dashboardPath+"status", s.guard.viewers(answerJSON(s.overview)))
		mux.Handle("GET "+dashboardPath+"story", s.guard.viewers(answerJSON(s.story)))
	}
	return mux
}

// Peer is the handler for Protocol on the peer port, where mutual TLS has
// already shown that the caller is a node.
func (s *Server) Peer() http.Handler {
	mux := http.NewServeMux()
	mux.Handle(apiv1.NewNodeServiceHandler(s, handling(maxRequestBytes)))
	mux.Handle(apiv1.NewFollowServiceHandler(s, handling(maxRequestBytes)))
	mux.Handle(apiv1.NewOperatorServiceHandler(s, handling(maxRequestBytes)))
	mux.Handle(apiv1.NewStoreServiceHandler(s, handling(maxRequestBytes)))
	mux.Handle("GET "+glancePath, answerJSON(func(r *http.Request) *Glance { return s.glance(r.FormValue("function")) }))
	mux.Handle("GET "+siteGlancesPath, answerJSON(func(r *http.Request) []*Glance { return s.siteGlances(r.FormValue("function")) }))
	return mux
}

// A turnstile bounds the calls of one kind that are under way.
type turnstile chan struct{}

func (t turnstile) enter(kind string) error {
	select {
	case t <- struct{}{}:
		return nil
	default:
		return errorf(connect.CodeResourceExhausted, "this node already has %d %s under way; try again when one has ended", cap(t), kind)
	}
}

func (t turnstile) leave() { <-t }

func errorf(code connect.Code, format string, args ...any) error {
	return connect.NewError(code, fmt.Errorf(format, args...))
}
