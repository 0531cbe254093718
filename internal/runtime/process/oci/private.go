package oci

import (
	"net/http"
	"net/netip"
	"regexp"
	"strings"
	"sync"
)

// privateHosts lets a registry name its token service or its store by a private address. The library refuses those, but takes any
// name that leads to one, so each gets a name for the length of a pull. What guards the node's network is tlsOnly, and the screen.
type privateHosts struct {
	next   http.RoundTripper
	behind sync.Map // each host, by its stand-in; one at most for each URL in an answer's header
}

var hostInURL = regexp.MustCompile(`(^|realm=")(https?://)([\d.]+|\[[\da-fA-F:]+\])(:\d+)?([/"?]|$)`)

func (p *privateHosts) RoundTrip(request *http.Request) (*http.Response, error) {
	asked := request.URL.Host
	if host, ok := p.behind.Load(asked); ok {
		request = request.Clone(request.Context())
		request.URL.Host, request.Host = host.(string), ""
	}
	response, err := p.next.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	for _, values := range [][]string{response.Header["Location"], response.Header["Www-Authenticate"]} {
		for i := range values {
			values[i] = p.rename(values[i], asked)
		}
	}
	return response, nil
}

func (p *privateHosts) rename(value, asked string) string {
	found := hostInURL.FindStringSubmatch(value)
	if found == nil {
		return value
	}
	host := found[3] + found[4]
	address, _ := netip.ParseAddr(strings.Trim(found[3], "[]")) // what is no address is not private
	if !address.IsPrivate() || host == asked {
		return value
	}
	standIn := strings.ReplaceAll(address.StringExpanded(), ":", "-") + ".invalid" + found[4]
	p.behind.Store(standIn, host)
	return strings.Replace(value, found[0], found[1]+found[2]+standIn+found[5], 1)
}
