package gateway

import (
	"maps"
	"strings"
)

// Hosts give functions host names of their own, beside those in their manifests.
// There a function gets every path but the health checks'. All names are in lower case.
type Hosts struct {
	Functions map[string]string // by host; these win over a manifest's
	Domain    string            // if set, each function is also <name>.<Domain>
	// Own is the name by which the commands reach this node. There /function/<name> is that function's, whoever else has the host.
	Own string
}

// A directory finds the function that a request is for. It is replaced, never changed.
type directory struct {
	functions map[string]*Function
	rooms     []*WaitingRoom
	hosts     Hosts // with the manifests' names, in which "*" stands for one label
}

// list makes the gateway serve f under a name, or nothing if f is nil.
func (g *Gateway) list(name string, f *Function) {
	d := &directory{functions: maps.Clone(g.directory.Load().functions), hosts: g.options.Hosts}
	d.hosts.Functions = map[string]string{}
	if d.functions[name] = f; f == nil {
		delete(d.functions, name)
	}
	for name, f := range d.functions {
		for _, host := range f.spec.Load().Hosts {
			d.hosts.Functions[host] = name // the catalog lets only one function have it
		}
	}
	maps.Copy(d.hosts.Functions, g.options.Hosts.Functions)
	d.rooms = roomsOf(d.functions)
	g.directory.Store(d)
}

// URI returns what to ask a host for, so that a function sees path. It fails if
// the host is another function's, or if the gateway would answer that path itself.
func (h Hosts) URI(host, function, path string) (uri string, ok bool) {
	for _, uri := range []string{"/function/" + function + path, path} {
		if found, rest, ok := h.locate(host, uri); ok && found == function && rest == path && !isHealthCheck(uri) {
			return uri, true
		}
	}
	return "", false
}

// locate returns the function that a request is for, and the URI that it sees.
func (h Hosts) locate(host, uri string) (function, rest string, ok bool) {
	if (len(h.Functions) == 0 && h.Domain == "") || !strings.HasPrefix(uri, "/") {
		return splitURI(uri)
	}
	host, _, _ = strings.Cut(host, ":")
	host = strings.ToLower(strings.TrimSuffix(host, "."))
	if function, rest, ok := splitURI(uri); ok && host != "" && strings.EqualFold(host, strings.TrimSuffix(h.Own, ".")) {
		return function, rest, true
	}
	label, domain, _ := strings.Cut(host, ".")
	if function, ok := h.Functions[host]; ok {
		return function, uri, true
	}
	if h.Domain != "" && domain == h.Domain {
		return label, uri, true
	}
	if function, ok := h.Functions["*."+domain]; ok {
		return function, uri, true
	}
	return splitURI(uri)
}
