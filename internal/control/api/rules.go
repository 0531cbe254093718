package api

import (
	"net/http"
	"strings"

	"github.com/forktree/forktree/internal/control/access"
	"github.com/forktree/forktree/internal/control/api/apiv1"
)

// A rule says who may make a call, or use a route.
type rule struct {
	role   access.Role // the lowest that may
	scope  scope
	change string // its name in the audit log; empty if it only reads
	// onlyRefusals are recorded of what leads up to a change, or changes nothing of the cluster.
	onlyRefusals bool
	// entryFirst is for a change that can take effect without a transaction of its node's. It waits until its entry is kept.
	entryFirst bool
}

// A scope says what holds for a token that is limited to functions. Whichever it is, others' functions are taken out of the answer.
type scope int

const (
	wholeCluster scope = iota // it is refused
	oneFunction               // the request must name one of its functions
	ownFunctions              // the request may also name none
	oneSecret                 // the request must name a secret that is its functions' alone
)

// rules has every call of the control port by its procedure, and every other route by its pattern. What is not here is served to nobody.
var rules = map[string]rule{
	apiv1.FleetServiceBeginProcedure:        {role: access.Viewer, scope: ownFunctions}, // so that the change itself is what is refused
	apiv1.FleetServiceGetScaleOutProcedure:  {role: access.Viewer, scope: ownFunctions},
	apiv1.FleetServiceTreeProcedure:         {role: access.Viewer, scope: ownFunctions},
	apiv1.FleetServiceExplainProcedure:      {role: access.Viewer, scope: ownFunctions},
	apiv1.FleetServiceFunctionsProcedure:    {role: access.Viewer, scope: ownFunctions},
	apiv1.FleetServiceMembersProcedure:      {role: access.Viewer, scope: ownFunctions},
	apiv1.FleetServiceStatusProcedure:       {role: access.Viewer, scope: ownFunctions},
	apiv1.FleetServiceDashboardProcedure:    {role: access.Viewer, scope: ownFunctions},
	apiv1.NodeServiceNodeStatusProcedure:    {role: access.Viewer, scope: ownFunctions},
	apiv1.NodeServiceEventsProcedure:        {role: access.Viewer, scope: ownFunctions},
	apiv1.ReleaseServiceRevisionsProcedure:  {role: access.Viewer, scope: oneFunction},
	apiv1.ReleaseServiceWindowsProcedure:    {role: access.Viewer, scope: ownFunctions},
	apiv1.ReportServiceReportProcedure:      {role: access.Viewer, scope: oneFunction},
	apiv1.ReportServiceFindRequestProcedure: {role: access.Viewer, scope: ownFunctions},
	apiv1.AuthorServiceTailProcedure:        {role: access.Viewer, scope: ownFunctions},
	apiv1.AuthorServiceSecretsProcedure:     {role: access.Viewer, scope: ownFunctions},

	"GET /{$}":                         {role: access.Viewer, scope: ownFunctions},
	"GET " + dashboardPath + "{$}":     {role: access.Viewer, scope: ownFunctions},
	"GET " + dashboardPath + "status":  {role: access.Viewer, scope: ownFunctions},
	"GET " + dashboardPath + "history": {role: access.Viewer, scope: oneFunction},
	"GET " + dashboardPath + "causes":  {role: access.Viewer, scope: oneFunction},
	"GET " + dashboardPath + "story":   {role: access.Viewer, scope: oneFunction},
	"GET /metrics/instances":           {role: access.Viewer},
	"GET /metrics":                     {role: access.Viewer},

	apiv1.FleetServiceDeployProcedure:         {role: access.Deployer, scope: oneFunction, change: "deploy"},
	apiv1.FleetServiceOrderScaleProcedure:     {role: access.Deployer, scope: oneFunction, change: "scale", onlyRefusals: true},
	apiv1.FleetServiceScaleProcedure:          {role: access.Deployer, scope: oneFunction, change: "scale", entryFirst: true},
	apiv1.ReleaseServiceSetTrafficProcedure:   {role: access.Deployer, scope: oneFunction, change: "traffic"},
	apiv1.ReleaseServiceSetProcedure:          {role: access.Deployer, scope: oneFunction, change: "set"},
	apiv1.ReleaseServiceRefreshProcedure:      {role: access.Deployer, scope: oneFunction, change: "snapshot"},
	apiv1.ReleaseServiceAddWindowProcedure:    {role: access.Deployer, scope: oneFunction, change: "schedule add"},
	apiv1.ReleaseServiceRemoveWindowProcedure: {role: access.Deployer, scope: oneFunction, change: "schedule remove"},

	apiv1.RehearsalServiceBeginRehearsalProcedure: {role: access.Deployer, scope: oneFunction, change: "rehearse", entryFirst: true},
	apiv1.RehearsalServiceWatchRehearsalProcedure: {role: access.Deployer, scope: oneFunction, change: "rehearse", onlyRefusals: true},

	"POST " + apiv1.UploadPath:                {role: access.Deployer, scope: ownFunctions, change: "deploy", onlyRefusals: true},
	"POST " + apiv1.InvokePath + "{function}": {role: access.Deployer, scope: oneFunction, change: "invoke", onlyRefusals: true},
	directPattern: {role: access.Deployer, scope: oneFunction, change: "invoke", onlyRefusals: true},

	apiv1.AuthorServiceDeleteFunctionProcedure: {role: access.Admin, scope: oneFunction, change: "delete"},
	apiv1.AuthorServiceSetSecretProcedure:      {role: access.Admin, scope: oneSecret, change: "secret set"},
	apiv1.AuthorServiceDeleteSecretProcedure:   {role: access.Admin, scope: oneSecret, change: "secret delete"},
	apiv1.AccessServiceAuditProcedure:          {role: access.Admin, scope: ownFunctions},
	apiv1.AccessServiceTokensProcedure:         {role: access.Admin},
	apiv1.AccessServiceCreateTokenProcedure:    {role: access.Admin, change: "token create"},
	apiv1.AccessServiceRevokeTokenProcedure:    {role: access.Admin, change: "token revoke"},
	apiv1.OperatorServiceDrainProcedure:        {role: access.Admin, change: "node drain", entryFirst: true},
	apiv1.OperatorServiceResumeProcedure:       {role: access.Admin, change: "node resume", entryFirst: true},
	apiv1.OperatorServiceStopProcedure:         {role: access.Admin, change: "node stop", entryFirst: true},
	apiv1.FleetServiceRemoveNodeProcedure:      {role: access.Admin, change: "node remove"},
	apiv1.NodeServiceFitProcedure:              {role: access.Admin},

	// Whoever chooses an archive's key can forge its snapshots.
	apiv1.BackupServiceBackupProcedure:  {role: access.Admin, change: "backup"},
	apiv1.BackupServiceRestoreProcedure: {role: access.Owner, change: "restore"},
	"POST " + apiv1.ArchivePath:         {role: access.Owner, change: "restore", onlyRefusals: true},

	// A goroutine's stack shows its arguments, which may be keys.
	"/debug/pprof/":        {role: access.Owner},
	"/debug/pprof/profile": {role: access.Owner},
	"/debug/pprof/symbol":  {role: access.Owner},
	"/debug/pprof/trace":   {role: access.Owner},
}

// callPrefix begins the path of every call.
const callPrefix = "/forktree.v1."

func isCall(r *http.Request) bool { return strings.HasPrefix(r.URL.Path, callPrefix) }

// A router is a ServeMux that applies the rules to whatever is mounted on it.
type router struct {
	server   *Server
	mux      http.ServeMux
	patterns []string
}

func (rt *router) Handle(pattern string, handler http.Handler) {
	rt.patterns = append(rt.patterns, pattern)
	rt.mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		if rule, ok := ruleFor(pattern, r); ok {
			rt.server.serveByRule(w, r, rule, handler)
		} else {
			http.NotFound(w, r)
		}
	})
}

func (rt *router) HandleFunc(pattern string, handler http.HandlerFunc) { rt.Handle(pattern, handler) }

func (rt *router) ServeHTTP(w http.ResponseWriter, r *http.Request) { rt.mux.ServeHTTP(w, r) }

// ruleFor takes the pattern that the request matches.
func ruleFor(pattern string, r *http.Request) (rule, bool) {
	if isCall(r) {
		pattern = r.URL.Path
	}
	found, ok := rules[pattern]
	return found, ok
}
