package manifest

import (
	"cmp"
	"maps"
	"net/url"
	"path"
	"slices"
	"strings"
)

// RuntimeProcess names the runtime that clones ordinary HTTP servers.
const RuntimeProcess = "process"

// The protocols that a server may speak.
const (
	ProtocolHTTP1 = "http1"
	ProtocolH2C   = "h2c" // HTTP/2 in the clear, as gRPC does
)

// maxConnectionLimit bounds what etcd holds for one host.
const maxConnectionLimit = 10000

// A Server holds the settings that only RuntimeProcess has, and Concurrency.
type Server struct {
	// Image is a container image: a registry's, or the path of an OCI layout or an archive.
	// In a published revision it ends in its digest.
	Image string `json:"image,omitempty"`

	// ScratchVolumes are the image's Volumes whose contents may be lost. Clones can write in no other.
	// Listing one lets a server write there; there is no gain to measure. None is listed because the data ends with the
	// clone. List those that hold only caches. See journal/bugs/bug-f23-volumes.md.
	ScratchVolumes []string `json:"scratch_volumes,omitempty"`
	// InsecureRegistries are the hosts that the image may be pulled from over plain HTTP, beside loopback.
	// Listing one allows a registry with no TLS; there is no gain to measure. None is listed because the login goes in the
	// clear. List one only on a trusted network. See journal/bugs/bug-h7-registry-over-http.md.
	InsecureRegistries []string `json:"insecure_registries,omitempty"`

	Build      string   `json:"build,omitempty"` // a shell command that the client runs in a copy of the folder
	Ship       []string `json:"ship,omitempty"`  // patterns of files that ship, though an ignore file lists them or they may hold secrets
	Command    []string `json:"command,omitempty"`
	Port       int      `json:"port,omitempty"`
	Protocol   string   `json:"protocol,omitempty"`    // empty means ProtocolHTTP1
	Ready      string   `json:"ready,omitempty"`       // a path that answers GET with 2xx once the server is warm
	AfterClone string   `json:"after_clone,omitempty"` // a path that each clone is sent a POST at, before any traffic

	BeforeCheckpoint string `json:"before_checkpoint,omitempty"` // a path that the parent is sent a POST at, after its warm-up

	// Refresh is a path that the restored parent is sent a POST at, to bring its data up to date. A checkout of 600 MB then takes new
	// prices in 7 s, for 16. It is off because only the program can reload its data. Name one where start-up loads much.
	// See journal/decisions/server-refresh.md.
	Refresh string `json:"refresh,omitempty"`

	// These secrets are given to the parent, so they are in the snapshot.
	StartSecrets []string          `json:"start_secrets,omitempty"` // as files
	SecretEnv    map[string]string `json:"secret_env,omitempty"`    // as variables: the secret's name by the variable's
	Holds        *HeldSecrets      `json:"holds_secrets,omitempty"` // nil unless there are any

	// ConnectionLimits bounds the connections that the whole fleet has open to each
	// host. Its keys are spelt as in allow_hosts.
	// A limit keeps a spike from using up a database's connections; the gain was not measured. There is none by default
	// because only the author knows what a host allows. Set one for each such host. See journal/decisions/connection-limits.md.
	ConnectionLimits map[string]int `json:"connection_limits,omitempty"`

	// These are spelt as in allow_hosts, and excuse what a deploy cannot check.
	// An entry lets through a deploy that is otherwise refused; there is no gain to measure. They are empty because a wrong
	// one lets clones serve old data or use a dead connection. Add a host when a refusal names it and the words beside the
	// list are true of it. See journal/bugs/bug-f18-reload-under-tls.md and journal/bugs/bug-f21-dead-pooled-connections.md.
	StaleHosts         []string `json:"stale_hosts,omitempty"`         // whose data a new clone may have as it was at the deploy
	CheckedConnections []string `json:"checked_connections,omitempty"` // whose connections the server checks before it uses them

	// CopyMemory gives each clone a copy of the heap. Otherwise clones map it from the node's image, copy-on-write.
	// With copies, 5 of the memory fuzzer's 60 clones were killed, against 19. It is off because each clone then needs
	// memory for all that it copies: a Java checkout's had 402 MB of its own. Turn it on, with `share_memory: false`, for a
	// server that frees memory as it forks. See journal/measurements/workarounds.md and journal/decisions/fast-clones.md.
	CopyMemory bool `json:"copy_memory,omitempty"`

	Concurrency    int `json:"concurrency,omitempty"`     // requests that an instance takes at once; see Lanes
	WarmupRequests int `json:"warmup_requests,omitempty"` // samples that the parent answers; 0 means until it has compiled its code

	Samples []Request `json:"samples,omitempty"` // for the warm-up, beside Function.Sample
}

// ReadyPath is where a server is asked whether it is up.
func (s Server) ReadyPath() string { return cmp.Or(s.Ready, "/") }

// MeansReady judges a status at ReadyPath, which is 0 for no answer. A server with no
// path for the purpose may well redirect there, or find nothing.
func (s Server) MeansReady(status int) bool {
	return status/100 == 2 || s.Ready == "" && status != 0 && status < 500
}

// WarmupSamples returns all the samples, each as SampleRequest does the first.
func (f Function) WarmupSamples() [][]byte {
	all := [][]byte{f.SampleRequest()}
	for _, sample := range f.Samples {
		all = append(all, f.encode(sample))
	}
	return all
}

func (f Function) validateServer(require func(ok bool, key, advice string, args ...any)) {
	for _, pattern := range f.Ship {
		_, err := path.Match(pattern, "")
		require(err == nil && strings.TrimSpace(pattern) != "", "ship", "%q is not a pattern such as .env or config/*.json", pattern)
	}
	if f.Runtime != RuntimeProcess {
		const advice = "is only for runtime: " + RuntimeProcess
		require(f.Image == "", "image", advice)
		require(len(f.ScratchVolumes) == 0, "scratch_volumes", advice)
		require(len(f.InsecureRegistries) == 0, "insecure_registries", advice)
		require(f.Build == "", "build", advice)
		require(len(f.Command) == 0, "command", advice)
		require(f.Port == 0, "port", advice)
		require(f.Protocol == "", "protocol", advice)
		require(f.Streams == nil, "streams", advice)
		require(f.Ready == "", "ready", advice)
		require(f.AfterClone == "", "after_clone", advice)
		require(f.BeforeCheckpoint == "", "before_checkpoint", advice)
		require(f.Refresh == "", "refresh", advice+"; see sdk.OnRefresh")
		require(len(f.StartSecrets) == 0, "start_secrets", advice)
		require(len(f.SecretEnv) == 0, "secret_env", advice)
		require(len(f.ConnectionLimits) == 0, "connection_limits", advice+"; see database_connections")
		for _, host := range f.StaleHosts {
			require(hostPattern.MatchString(host) || secretPattern.MatchString(host), "stale_hosts", "%q is neither a host nor a database; spell it as in allow_hosts or databases", host)
		}
		require(len(f.CheckedConnections) == 0, "checked_connections", advice)
		require(!f.CopyMemory, "share_memory", advice)
		require(f.WarmupRequests == 0, "warmup_requests", advice)
		require(!f.Clone.RepeatSamples, "clone.repeat_samples", advice)
		require(len(f.Samples) == 0, "samples", advice)
		return
	}
	isPath := func(path string) bool {
		_, err := url.ParseRequestURI(path)
		return err == nil && strings.HasPrefix(path, "/") && !strings.Contains(path, " ")
	}
	require(f.Protocol == "" || f.Protocol == ProtocolHTTP1 || f.Protocol == ProtocolH2C, "protocol",
		"%q is unknown; use %s, or %s for HTTP/2 and gRPC", f.Protocol, ProtocolHTTP1, ProtocolH2C)
	require(f.Module == "", "module", "is only for runtime: "+RuntimeWasm)
	require(len(f.Databases) == 0, "databases", "is only for runtime: wasm; name the database's host and port in allow_hosts")
	hasZero := slices.ContainsFunc(f.Command, func(word string) bool { return strings.Contains(word, "\x00") })
	hasImage := f.Image != "" // which may supply the command and the port
	require(hasImage && len(f.Command) == 0 || len(f.Command) > 0 && f.Command[0] != "" && !hasZero, "command", "must start the server, as in [node, server.js]")
	require((f.Port >= 1024 || hasImage && f.Port >= 0) && f.Port <= 65535, "port", "must be the one that the server listens on, from 1024 to 65535, or with an image from 1")
	require(isPath(f.Ready) || hasImage && f.Ready == "", "ready", "must be a path such as /healthz, which answers 200 once the server is warm")
	require(f.AfterClone == "" || isPath(f.AfterClone), "after_clone", "%q is not a path that starts with /", f.AfterClone)
	require(f.BeforeCheckpoint == "" || isPath(f.BeforeCheckpoint), "before_checkpoint", "%q is not a path that starts with /", f.BeforeCheckpoint)
	require(f.Refresh == "" || isPath(f.Refresh), "refresh", "%q is not a path that starts with /", f.Refresh)
	require(f.WarmupRequests >= 0, "warmup_requests", "cannot be negative")
	for _, name := range f.ScratchVolumes {
		require(strings.HasPrefix(name, "/"), "scratch_volumes", "%q is not a path that starts with /", name)
	}
	for _, host := range f.InsecureRegistries {
		require(hostPattern.MatchString(host) && !strings.Contains(host, "*"), "insecure_registries", "%q is not a host; write it as in the image's name, such as 10.0.0.7:5000", host)
	}
	for _, host := range f.AllowHosts {
		require(!strings.Contains(host, "["), "allow_hosts", "runtime: process cannot allow %q; give the host's name, or its IPv4 address", host)
	}
	const notAHost = "%q is not a host; spell it as in allow_hosts"
	for _, host := range f.StaleHosts {
		require(hostPattern.MatchString(host), "stale_hosts", notAHost, host)
	}
	for _, host := range f.CheckedConnections {
		require(hostPattern.MatchString(host), "checked_connections", notAHost, host)
	}
	for _, host := range slices.Sorted(maps.Keys(f.ConnectionLimits)) {
		key, limit := "connection_limits."+host, f.ConnectionLimits[host]
		require(slices.Contains(f.AllowHosts, host), key, "must be spelt as one of allow_hosts")
		require(limit >= 1 && limit <= maxConnectionLimit, key, "must be from 1 to %d", maxConnectionLimit)
	}
}
