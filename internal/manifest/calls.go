package manifest

import (
	"slices"
	"strings"

	"github.com/forktree/forktree/internal/abi"
)

// callPort is the only one at which functions answer calls.
const callPort = ":80"

// maxCalls bounds calls, since each entry costs a server's instance two of its node's descriptors.
const maxCalls = 256

// Callee returns the function that a host, with or without its port, stands for.
func Callee(host string) (function string, ok bool) {
	host, _, _ = strings.Cut(host, ":")
	return strings.CutSuffix(host, abi.CallSuffix)
}

// ReachableHosts returns allow_hosts, and the hosts of the functions that f may call.
func (f Function) ReachableHosts() []string {
	hosts := slices.Clip(f.AllowHosts)
	for _, name := range f.Calls {
		hosts = append(hosts, name+abi.CallSuffix+callPort)
	}
	return hosts
}

func (f Function) validateCalls(require func(ok bool, key, advice string, args ...any)) {
	require(len(f.Calls) <= maxCalls, "calls", "may list %d functions at most", maxCalls)
	for i, name := range f.Calls {
		require(!slices.Contains(f.Calls[:min(i, maxCalls)], name), "calls", "lists %s twice", name)
		require(namePattern.MatchString(name), "calls", "%q is not a function's name; write it as in that function's manifest", name)
	}
	for _, host := range f.AllowHosts {
		name, isFunction := Callee(host)
		require(!isFunction, "allow_hosts", "%q is a function's address; write `calls: [%s]` instead", host, name)
	}
}
