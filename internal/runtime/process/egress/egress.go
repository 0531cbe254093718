// Package egress lets a function with no network reach the hosts that its
// manifest allows. Each host gets an address inside the function's own network,
// where the node listens and relays TCP. The function needs no proxy settings,
// and TLS goes through untouched.
package egress

import (
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"strconv"
)

// A Route leads from an address in the function's network to a real host.
type Route struct {
	Inside netip.AddrPort
	Host   string
}

// Target is the real host and its port.
func (r Route) Target() string { return net.JoinHostPort(r.Host, fmt.Sprint(r.Inside.Port())) }

// Routes returns those for a manifest's allow_hosts. They depend on nothing
// else, so an address that the parent has looked up is right in every clone.
func Routes(allowed []string) (routes []Route) {
	addresses := map[string]netip.Addr{"localhost": netip.MustParseAddr("127.0.0.1")}
	next := netip.MustParseAddr("127.70.0.1")
	for _, pattern := range allowed {
		target := url.URL{Host: pattern}
		host, ports := target.Hostname(), []uint16{80, 443}
		if port, err := strconv.ParseUint(target.Port(), 10, 16); err == nil {
			ports = []uint16{uint16(port)}
		}
		if literal, err := netip.ParseAddr(host); err == nil {
			addresses[host] = literal
		} else if !addresses[host].IsValid() {
			addresses[host], next = next, next.Next()
		}
		for _, port := range ports {
			if route := (Route{netip.AddrPortFrom(addresses[host], port), host}); !slices.Contains(routes, route) {
				routes = append(routes, route)
			}
		}
	}
	return routes
}

// HostsFile returns the function's /etc/hosts.
func HostsFile(routes []Route) []byte {
	text := []byte("127.0.0.1 localhost function\n")
	for _, r := range routes {
		if r.Host != r.Inside.Addr().String() {
			text = fmt.Appendf(text, "%s %s\n", r.Inside.Addr(), r.Host)
		}
	}
	return text
}
