// Package egress lets a function with no network reach the hosts that its
// manifest allows. Each host gets an address inside the function's own network,
// where the node listens and relays TCP, and answers lookups. The function needs no proxy settings,
// and TLS goes through untouched.
package egress

import (
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"strconv"
	"strings"
)

// The second bytes of loopback's addresses for hosts that allow_hosts names in full, for
// those that its wildcards allow, and for their gates.
const namedNet, wildcardNet, asideNet = 70, 71, 72

var localhost = netip.MustParseAddr("127.0.0.1")

// A Route leads from an address in the function's network to a real host.
type Route struct {
	Inside netip.AddrPort
	Host   string
}

// Target is the real host and its port.
func (r Route) Target() string { return net.JoinHostPort(r.Host, fmt.Sprint(r.Inside.Port())) }

// Routes returns those for the hosts that a manifest's allow_hosts names in full. They
// depend on nothing else, so an address that the parent has looked up is right in every clone.
func Routes(allowed []string) (routes []Route) {
	addresses := map[string]netip.Addr{"localhost": localhost}
	next := netip.AddrFrom4([4]byte{127, namedNet, 0, 1})
	for _, pattern := range allowed {
		host := (&url.URL{Host: pattern}).Hostname()
		if strings.HasPrefix(host, "*") {
			continue
		}
		if literal, err := netip.ParseAddr(host); err == nil {
			addresses[host] = literal
		} else if !addresses[host].IsValid() {
			addresses[host], next = next, next.Next()
		}
		for _, port := range portsOf(allowed, host) {
			if route := (Route{netip.AddrPortFrom(addresses[host], port), host}); !slices.Contains(routes, route) {
				routes = append(routes, route)
			}
		}
	}
	return routes
}

// Elsewhere returns the addresses that stand for other machines in a function's network.
func Elsewhere(allowed []string) []netip.Prefix {
	var all []netip.Prefix
	for _, network := range []byte{namedNet, wildcardNet} {
		all = append(all, netip.PrefixFrom(netip.AddrFrom4([4]byte{127, network}), 16))
	}
	for _, route := range Routes(allowed) {
		if addr := route.Inside.Addr(); !addr.IsLoopback() {
			all = append(all, netip.PrefixFrom(addr, addr.BitLen()))
		}
	}
	return all
}

// portsOf returns the ports of a host that allow_hosts opens, by name or by a wildcard.
func portsOf(allowed []string, host string) (ports []uint16) {
	for _, pattern := range allowed {
		target := url.URL{Host: pattern}
		if suffix, wild := strings.CutPrefix(target.Hostname(), "*"); host != suffix && !(wild && strings.HasSuffix(host, suffix)) {
			continue
		}
		if port, err := strconv.ParseUint(target.Port(), 10, 16); err == nil {
			ports = append(ports, uint16(port))
		} else {
			ports = append(ports, 80, 443)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(ports)))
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
