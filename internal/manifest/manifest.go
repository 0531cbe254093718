// Package manifest describes a function: the forktree.yaml that its author
// writes, and the same settings as the cluster stores them.
package manifest

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/forktree/forktree/internal/abi"
)

// RuntimeWasm names the WebAssembly runtime.
const RuntimeWasm = "wasm"

// The values of Function.Affinity. An empty one is none.
const AffinityNone, AffinityCookie = "none", "cookie"

// MaxGrace leaves a scale-out or a drain time to replace an instance within its 30 s.
const MaxGrace = 20 * time.Second

// maxTime keeps sums and multiples of a manifest's times far from overflowing.
const maxTime = 366 * 24 * time.Hour

const maxPriority = 1_000_000

const defaultGrace = 10 * time.Second

// DefaultDirtyBudgetBytes is the dirty budget of a manifest that names none.
const DefaultDirtyBudgetBytes = 40 << 20

// A Function is everything the cluster knows about a function but its code.
type Function struct {
	Name    string            `json:"name"`
	Runtime string            `json:"runtime"`
	Module  string            `json:"module,omitempty"` // a ready-made module; empty means build the folder's Go package
	Env     map[string]string `json:"env,omitempty"`

	Clone Cloning `json:"clone"`
	Start Start   `json:"start,omitzero"`

	// With a name a function's links work in a browser. That was not measured apart; journal/decisions/draining.md has the cost.
	// There is none by default because the names are the author's. List one to serve browsers.
	Hosts []string `json:"hosts,omitempty"` // names at which it is served, with its paths unchanged

	Calls   []string `json:"calls,omitempty"`   // the functions that it may call
	Private bool     `json:"private,omitempty"` // only such calls reach it

	Metrics string `json:"metrics,omitempty"` // the path of each instance's own metrics, which only nodes may ask for

	// A limit holds one client back even with no overload; the gain was not measured. It is off because buyers may share an
	// address, and overload is shared fairly without it. Set it if one client's rate does harm by itself. See
	// journal/decisions/fair-admission.md.
	RateLimit int `json:"rate_limit,omitempty"` // requests a second from one client at one node; 0 is no limit

	WaitingRoom WaitingRoom `json:"waiting_room,omitzero"`

	// With a cookie, what a program keeps in memory for a buyer is found again. It is off because a bound buyer waits for one instance,
	// perhaps in another site. Turn it on for sessions in memory, and for socket.io. See journal/decisions/affinity.md.
	Affinity string `json:"affinity,omitempty"`

	Quota int `json:"quota"` // most instances in the whole fleet
	Min   int `json:"min"`   // instances kept when there is no traffic
	// Priority says who gets room, memory, cores and links when they are short: the higher.
	Priority int `json:"priority,omitempty"`
	// KeepsReplica says that a cloned function's manifest has no min, so that one is kept whenever instances are replicas.
	KeepsReplica bool `json:"keeps_replica,omitempty"`

	// With this a spike's first forks have a parent nearby; the gain was not measured. It is off because it holds memory
	// outside the standby limit, and standby copies usually do the same. Turn it on for unannounced sales where those may be
	// evicted. It has no journal page; journal/decisions/standby.md has what an evicted image costs.
	EverySite bool `json:"every_site,omitempty"` // keep the image in every site, traffic or not

	Deadline      time.Duration `json:"deadline"` // what admission aims at
	Timeout       time.Duration `json:"timeout"`  // a longer run gets 504, and may cost its instance
	Idle          time.Duration `json:"idle"`     // time without traffic before scaling to Min
	WarmupTimeout time.Duration `json:"warmup_timeout"`
	Grace         time.Duration `json:"grace"` // how long an ending instance may finish its work

	// With this a buyer whose instance dies gets an answer and not a 502; the gain was not measured. It is off because a
	// second run could charge twice. Turn it on if every handler is safe to repeat. See journal/bugs/bug-a3-request-ran-twice.md.
	Idempotent bool     `json:"idempotent,omitempty"` // a request that may have started can be run again
	AllowHosts []string `json:"allow_hosts,omitempty"`

	// Each entry in the next four lists lets through a deploy that a check refuses; there is no gain to measure. They are
	// empty because a wrong entry lets clones repeat a job or an id. Add one when a refusal names it and repeating is
	// harmless. See, in their order, journal/bugs/bug-f6-job-of-the-parent.md, journal/decisions/repeating-ids.md,
	// journal/bugs/bug-f16-common-generators.md and journal/bugs/bug-g7-time-of-day.md.
	BackgroundHosts []string `json:"background_hosts,omitempty"` // hosts and databases that every clone may call with no request open
	RepeatingIDs    []string `json:"repeating_ids,omitempty"`    // headers, cookies and fields whose values may repeat across clones

	SharedGenerators []string `json:"shared_generators,omitempty"` // random generators and id libraries that may repeat across clones
	RepeatingJobs    []string `json:"repeating_jobs,omitempty"`    // schedulers and jobs that every clone may run again

	Secrets             []string `json:"secrets,omitempty"`              // that its instances may read
	Databases           []string `json:"databases,omitempty"`            // secrets that hold PostgreSQL addresses; only nodes read them
	DatabaseConnections int      `json:"database_connections,omitempty"` // the most from one node to each database

	MaxBodyBytes     int64 `json:"max_body_bytes"`     // of any request or response, outbound ones too
	DirtyBudgetBytes int64 `json:"dirty_budget_bytes"` // private memory that is set aside for a new instance
	MemoryLimitBytes int64 `json:"memory_limit_bytes"` // linear memory, the snapshot's included

	Sample Request `json:"sample"`

	Streaming
	Server
}

// A Request is the manifest's sample. It shows that a clone is ready, and which
// memory a first request needs.
type Request struct {
	Method string      `json:"method"`
	Path   string      `json:"path"`
	Header http.Header `json:"header,omitempty"`
	Body   string      `json:"body,omitempty"`
	Binary []byte      `json:"binary,omitempty"` // follows Body, which can hold only text
}

var defaultSample = Request{Method: http.MethodGet, Path: "/"}

// New returns a function with every setting at its default.
func New(name string) Function {
	return Function{
		Name:             name,
		Runtime:          RuntimeWasm,
		Quota:            16,
		Min:              1,
		Deadline:         time.Second,
		Timeout:          10 * time.Second,
		Idle:             30 * time.Second,
		WarmupTimeout:    2 * time.Minute,
		Grace:            defaultGrace,
		MaxBodyBytes:     defaultMaxBodyBytes,
		DirtyBudgetBytes: DefaultDirtyBudgetBytes,
		MemoryLimitBytes: 2 << 30,
		Streaming:        defaultStreaming,
		Sample:           defaultSample,

		DatabaseConnections: defaultDatabaseConnections,
	}
}

// UnmarshalJSON completes a function that was stored before grace, streams or clone existed.
func (f *Function) UnmarshalJSON(text []byte) error {
	type plain Function
	stored := struct {
		*plain
		Clone *Cloning `json:"clone"`
	}{plain: (*plain)(f)}
	f.Grace, f.Streaming = defaultGrace, defaultStreaming
	f.BodyLimitSet = true
	if err := json.Unmarshal(text, &stored); err != nil {
		return err
	}
	if stored.Clone != nil {
		f.Clone = *stored.Clone
	} else {
		f.Clone, f.KeepsReplica = f.impliedCloning(), true
	}
	return nil
}

// TakeScaling copies the settings that belong to a function as a whole, and not
// to one of its revisions.
func (f *Function) TakeScaling(from Function) {
	f.Quota, f.Min, f.Idle, f.EverySite = from.Quota, from.Min, from.Idle, from.EverySite
	f.Hosts, f.RateLimit, f.KeepsReplica = from.Hosts, from.RateLimit, from.KeepsReplica
	f.Priority, f.Private, f.WaitingRoom = from.Priority, from.Private, from.WaitingRoom
}

// Alongside returns f with limits and calls that also suit a request that the other
// revision may turn out to serve.
func (f Function) Alongside(other Function) Function {
	f.Idempotent = f.Idempotent && other.Idempotent
	if other.Affinity == AffinityCookie {
		f.Affinity = AffinityCookie
	}
	f.Timeout = max(f.Timeout, other.Timeout)
	if other.LimitsBodies() && (!f.LimitsBodies() || other.MaxBodyBytes < f.MaxBodyBytes) {
		f.MaxBodyBytes, f.BodyLimitSet = other.MaxBodyBytes, true
	}
	for _, callee := range other.Calls {
		if !slices.Contains(f.Calls, callee) {
			f.Calls = append(slices.Clip(f.Calls), callee)
		}
	}
	return f
}

// SampleRequest returns the sample in package abi's format, marked with
// abi.SampleHeader.
func (f Function) SampleRequest() []byte { return f.encode(f.Sample) }

func (f Function) encode(sample Request) []byte {
	header := http.Header{abi.SampleHeader: {"1"}}
	maps.Copy(header, sample.Header)
	return f.ownRequest(sample.Method, sample.Path, header, append([]byte(sample.Body), sample.Binary...))
}

// ProbeHost is the Host of a node's own requests. A server may refuse names that it
// does not know, so it gets the sample's, or else that of a local health check.
func (f Function) ProbeHost() string {
	if f.Runtime != RuntimeProcess {
		return f.Name
	}
	if host := f.Sample.Header.Get("Host"); host != "" {
		return host
	}
	return fmt.Sprint("127.0.0.1:", f.Port)
}

// MostMemoryBytes is the highest memory limit that the function's runtime can have.
func (f Function) MostMemoryBytes() int64 {
	if f.Runtime == RuntimeProcess {
		return 256 << 30
	}
	return 4 << 30 // WebAssembly's addresses have 32 bits
}

// MaxMessageBytes bounds an encoded request or response: a body and its header.
func (f Function) MaxMessageBytes() int {
	const headerRoom = 128 << 10
	return int(f.MaxBodyBytes) + headerRoom
}

// A settingError blames one key of forktree.yaml, so that Load can find its line.
type settingError struct{ key, advice string }

func (e *settingError) Error() string { return e.key + ": " + e.advice }

var (
	namePattern   = regexp.MustCompile(`^[a-z]([a-z0-9-]{0,61}[a-z0-9])?$`)
	methodPattern = regexp.MustCompile(`^[A-Z]+$`)
	hostPattern   = regexp.MustCompile(`^((\*\.)?[a-z0-9-]+(\.[a-z0-9-]+)*|\[[0-9a-f:]+\])(:[0-9]{1,5})?$`)
)

// Validate reports the first setting that cannot work.
func (f Function) Validate() error {
	var first error
	require := func(ok bool, key, advice string, args ...any) {
		if !ok && first == nil {
			first = &settingError{key, fmt.Sprintf(advice, args...)}
		}
	}
	require(namePattern.MatchString(f.Name), "name", "%q will not do; use up to 63 lower-case letters, digits and hyphens, starting with a letter", f.Name)
	require(f.Runtime == RuntimeWasm || f.Runtime == RuntimeProcess, "runtime", "%q is unknown; use %q or %q", f.Runtime, RuntimeWasm, RuntimeProcess)
	f.validateServer(require)
	f.validateConcurrency(require)
	require(f.Quota >= 1 && f.Quota <= 1_000_000, "quota", "must be from 1 to 1000000")
	require(f.Min >= 0 && f.Min <= f.Quota, "min", "must be from 0 to the quota, %d", f.Quota)
	require(f.Priority >= -maxPriority && f.Priority <= maxPriority, "priority", "must be from %d to %d", -maxPriority, maxPriority)
	f.validateCalls(require)
	require(slices.Contains([]string{"", AffinityNone, AffinityCookie}, f.Affinity), "affinity", "%q is unknown; use %s or %s", f.Affinity, AffinityCookie, AffinityNone)
	require(f.RateLimit >= 0 && f.RateLimit <= 1_000_000, "rate_limit", "must be from 0, for no limit, to 1000000")
	require(f.Deadline >= time.Millisecond, "deadline", "must be at least 1ms")
	require(f.Timeout >= f.Deadline, "timeout", "must be at least the deadline, %v", f.Deadline)
	require(f.Idle > 0, "idle", "must be more than 0s")
	require(f.WarmupTimeout > 0, "warmup_timeout", "must be more than 0s")
	require(f.Deadline <= maxTime, "deadline", "must be at most a year")
	require(f.Timeout <= maxTime, "timeout", "must be at most a year")
	require(f.Idle <= maxTime, "idle", "must be at most a year; min keeps instances for good")
	require(f.WarmupTimeout <= maxTime, "warmup_timeout", "must be at most a year")
	require(f.Grace >= 0 && f.Grace <= MaxGrace, "grace", "must be from 0s to %v", MaxGrace)
	require(f.MaxBodyBytes >= 1<<10 && f.MaxBodyBytes <= 64<<20, "max_body_kb", "must be from 1 to 65536")
	require(f.MemoryLimitBytes >= 16<<20 && f.MemoryLimitBytes <= f.MostMemoryBytes(), "memory_limit_mb",
		"must be from 16 to %d", f.MostMemoryBytes()>>20)
	require(f.DirtyBudgetBytes >= 1<<20 && f.DirtyBudgetBytes <= 4<<30, "dirty_budget_mb", "must be from 1 to 4096")
	for _, name := range slices.Sorted(maps.Keys(f.Env)) {
		ok := name != "" && !strings.ContainsAny(name, "=\x00") && !strings.Contains(f.Env[name], "\x00")
		require(ok, "env."+name, "a name may not be empty or hold '=', and neither name nor value may hold a zero byte")
	}
	for _, host := range f.AllowHosts {
		require(hostPattern.MatchString(host), "allow_hosts", "%q is not a host; write api.example.com, *.example.com or 10.0.0.7:8080, in lower case", host)
	}
	for _, host := range f.BackgroundHosts {
		require(hostPattern.MatchString(host) || secretPattern.MatchString(host), "background_hosts", "%q is neither a host nor a database; spell it as in allow_hosts or databases", host)
	}
	for _, name := range f.RepeatingIDs {
		require(name != "", "repeating_ids", "must name headers, cookies or fields")
	}
	require(!slices.Contains(f.SharedGenerators, ""), "shared_generators", "must name generators, as the deploy's error does")
	require(!slices.Contains(f.RepeatingJobs, ""), "repeating_jobs", "must name schedulers or jobs, as the deploy's error does")
	f.validateClone(require)
	f.validateHosts(require)
	f.validateStreams(require)
	f.validateMetrics(require)
	f.validateWaitingRoom(require)
	f.validateSecrets(require)
	validateSample := func(key string, r Request) {
		require(methodPattern.MatchString(r.Method), key+".method", "%q is not a method such as GET or POST", r.Method)
		_, err := url.ParseRequestURI(r.Path)
		require(err == nil && strings.HasPrefix(r.Path, "/"), key+".path", "%q is not a path that starts with /", r.Path)
		require(int64(len(r.Body)+len(r.Binary)) <= f.MaxBodyBytes, key+".body", "is longer than max_body_kb allows")
	}
	validateSample("sample", f.Sample)
	for i, sample := range f.Samples {
		validateSample(fmt.Sprint("samples.", i+1), sample)
	}
	return first
}
