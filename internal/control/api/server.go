// Package api serves the control API, which proto/ defines. Any node answers
// for the whole fleet, from its cached catalog and by asking the other nodes.
package api

import (
	"fmt"
	"net/http"
	"net/http/pprof"
	"os"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	"github.com/forktree/forktree/internal/control/access"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/audit"
	"github.com/forktree/forktree/internal/control/backup"
	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/control/losses"
	"github.com/forktree/forktree/internal/control/publish"
	"github.com/forktree/forktree/internal/control/rehearsal"
	"github.com/forktree/forktree/internal/memory/depot"
	"github.com/forktree/forktree/internal/peer/identity"
	"github.com/forktree/forktree/internal/peer/wallclock"
	"github.com/forktree/forktree/internal/runtime/calls"
	"github.com/forktree/forktree/internal/runtime/output"
	"github.com/forktree/forktree/internal/sys/durable"
	"github.com/forktree/forktree/internal/telemetry/event"
	"github.com/forktree/forktree/internal/telemetry/history"
	"github.com/forktree/forktree/internal/telemetry/requestlog"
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
	Direct     Direct
	Catalog    *catalog.Catalog
	Clock      *wallclock.Clock
	Depot      *depot.Depot
	Events     *event.Log
	History    *history.Log
	Losses     *losses.Recorder
	Requests   *requestlog.Log
	Output     *output.Log
	Sealer     identity.Sealer
	BackupKey  backup.Key
	Publisher  *publish.Publisher
	Peers      *Peers
	Metrics    http.Handler
	Calls      *calls.Listener
	Rehearsals Rehearsals
	// Hosts and Domain are as in gateway.Hosts.
	Hosts  map[string]string
	Domain string
	// Token is the cluster's own API token.
	Token string
	// AuditFile holds entries of the audit log while they wait for etcd.
	AuditFile string
	// Dashboard serves the dashboard's page.
	Dashboard http.Handler
}

// A Server is one node's API.
type Server struct {
	config  Config
	started time.Time
	guard   guard
	keyring *catalogKeyring
	audit   *audit.Log
	deploys turnstile
	scales  turnstile
	directs turnstile
	uploads uploads
	sweeper sweeper
	polls   *rate.Limiter // see awaitPoll
	digest  digest

	archives             archives
	generators           rehearsal.Generators
	reports, recordReads turnstile

	stopping, finishing atomic.Bool  // see AnnounceStop and FinishCalls
	writes              atomic.Int64 // that are under way
}

// NewServer returns a server that runs nothing until its handlers are called.
func NewServer(config Config) *Server {
	s := &Server{
		config: config, started: time.Now(), guard: newGuard(config.Token), keyring: &catalogKeyring{config: &config},
		deploys: make(turnstile, maxDeploys), scales: make(turnstile, maxScaleOuts),
		directs: make(turnstile, maxDirectRequests), polls: rate.NewLimiter(polledNodes, pollBurst),
		reports: make(turnstile, maxReports), recordReads: make(turnstile, maxRecordReads),
	}
	s.archives.server, s.archives.underWay = s, make(turnstile, maxArchives)
	s.guard.named, s.guard.refused = s.keyring, s.recordStrangers()
	s.audit = audit.NewLog(audit.Config{
		Store: config.Catalog.AppendAudit, Share: s.shareEntries,
		Save: func(text []byte) error { return durable.WriteFile(config.AuditFile, text) },
		Load: func() ([]byte, error) { return os.ReadFile(config.AuditFile) },
	})
	return s
}

// Control is the handler for the control port. Nothing on it works without a token, or without a rule.
func (s *Server) Control() http.Handler {
	small, large := s.privateRoutes(maxRequestBytes), s.privateRoutes(maxDeployBytes)
	mux := http.NewServeMux()
	mux.Handle("/", s.guard.operators(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if callerOf(r.Context()).Role.Includes(access.Deployer) {
			large.ServeHTTP(w, r)
		} else {
			small.ServeHTTP(w, r)
		}
	})))
	dashboard := s.dashboardRoutes()
	for _, pattern := range dashboard.patterns {
		mux.Handle(pattern, s.guard.viewers(dashboard))
	}
	return mux
}

// privateRoutes takes the bound on requests that may carry code.
func (s *Server) privateRoutes(maxCodeBytes int) *router {
	private := &router{server: s}
	private.Handle(apiv1.NewAccessServiceHandler(s, handling(maxRequestBytes)))
	private.Handle(apiv1.NewFleetServiceHandler(s, handling(maxCodeBytes)))
	private.Handle(apiv1.NewReleaseServiceHandler(s, handling(maxCodeBytes)))
	private.Handle(apiv1.NewAuthorServiceHandler(s, handling(maxRequestBytes)))
	private.Handle(apiv1.NewNodeServiceHandler(s, handling(maxRequestBytes)))
	private.Handle(apiv1.NewRehearsalServiceHandler(s, handling(min(maxCodeBytes, maxPlanBytes))))
	private.Handle(apiv1.NewReportServiceHandler(s, handling(maxRequestBytes)))
	private.Handle(apiv1.NewOperatorServiceHandler(s, handling(maxRequestBytes)))
	private.Handle(apiv1.NewBackupServiceHandler(&s.archives, handling(maxRequestBytes)))
	private.Handle("POST "+apiv1.ArchivePath, &s.archives)
	private.Handle("POST "+apiv1.UploadPath, &s.uploads)
	private.HandleFunc("POST "+apiv1.InvokePath+"{function}", s.invoke)
	private.HandleFunc(directPattern, s.direct)
	private.Handle("GET /metrics", s.config.Metrics)
	private.Handle("GET /metrics/instances", s.config.Metrics)
	private.HandleFunc("/debug/pprof/", pprof.Index)
	private.HandleFunc("/debug/pprof/profile", pprof.Profile)
	private.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
	private.HandleFunc("/debug/pprof/trace", pprof.Trace)
	return private
}

// dashboardRoutes are those that the dashboard's cookie opens.
func (s *Server) dashboardRoutes() *router {
	dashboard := &router{server: s}
	if page := s.config.Dashboard; page != nil {
		dashboard.Handle("GET /{$}", page)
		dashboard.Handle("GET "+dashboardPath+"{$}", page)
		dashboard.Handle("GET "+dashboardPath+"status", answerJSON(s.overview))
		dashboard.Handle("GET "+dashboardPath+"story", answerJSON(s.story))
		dashboard.Handle("GET "+dashboardPath+"history", answerJSON(s.fleetHistory))
		dashboard.Handle("GET "+dashboardPath+"causes", answerJSON(s.causes))
	}
	return dashboard
}

// Peer is the handler for Protocol on the peer port, where mutual TLS has
// already shown that the caller is a node.
func (s *Server) Peer() http.Handler {
	mux := http.NewServeMux()
	mux.Handle(apiv1.NewNodeServiceHandler(s, handling(maxRequestBytes)))
	mux.Handle(apiv1.NewFollowServiceHandler(s, handling(maxRequestBytes)))
	mux.Handle(apiv1.NewOperatorServiceHandler(s, handling(maxRequestBytes)))
	mux.Handle(apiv1.NewRehearsalPeerServiceHandler(s, handling(maxPlanBytes)))
	mux.Handle(apiv1.NewReportPeerServiceHandler(s, handling(maxRequestBytes)))
	mux.Handle(apiv1.NewStoreServiceHandler(s, handling(maxRequestBytes)))
	mux.Handle("GET "+progressPath, answerJSON(func(*http.Request) catalog.Progress { return s.config.Catalog.Progress() }))
	mux.Handle("GET "+auditPath, answerJSON(func(*http.Request) []audit.Entry { return s.audit.Waiting() }))
	mux.HandleFunc("POST "+auditPath, s.adoptEntries)
	mux.HandleFunc("POST "+directPeerPath, s.directForPeer)
	mux.Handle("GET "+nodeHistoryPath, answerJSON(s.nodeHistory))
	mux.Handle("GET "+siteHistoryPath, answerJSON(s.siteHistory))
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
