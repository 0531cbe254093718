package gateway

import "strings"

// Hosts give functions host names of their own, at which they get every path
// but the health checks'. All names are in lower case.
type Hosts struct {
	Functions map[string]string // by host
	Domain    string            // if set, each function is also <name>.<Domain>
}

// locate returns the function that a request is for, and the URI that it sees.
func (h Hosts) locate(host, uri string) (function, rest string, ok bool) {
	if (len(h.Functions) == 0 && h.Domain == "") || !strings.HasPrefix(uri, "/") {
		return splitURI(uri)
	}
	host, _, _ = strings.Cut(host, ":")
	host = strings.ToLower(strings.TrimSuffix(host, "."))
	if function, ok := h.Functions[host]; ok {
		return function, uri, true
	}
	if function, domain, _ := strings.Cut(host, "."); h.Domain != "" && domain == h.Domain {
		return function, uri, true
	}
	return splitURI(uri)
}
