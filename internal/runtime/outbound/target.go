package outbound

import (
	"cmp"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"golang.org/x/net/idna"

	"github.com/forktree/forktree/internal/manifest"

	"github.com/forktree/forktree/internal/abi"
)

var usualPorts = map[string]string{"http": "80", "https": "443"}

// Target returns the "host:port" that a request in package abi's format would be
// sent to, in the one spelling that is checked, pooled and dialled.
func Target(request []byte) (hostport string, ok bool) {
	asked, err := abi.ParseRequest(request)
	if err != nil {
		return "", false
	}
	address, err := url.Parse(asked.URI)
	if err != nil {
		return "", false
	}
	return targetOf(address)
}

func targetOf(address *url.URL) (hostport string, ok bool) {
	usualPort, ok := usualPorts[address.Scheme]
	if !ok {
		return "", false
	}
	return canonical(address.Hostname(), cmp.Or(address.Port(), usualPort))
}

// canonical returns plain ASCII, which nothing below this package respells.
func canonical(host, port string) (hostport string, ok bool) {
	number, err := strconv.ParseUint(port, 10, 16)
	if err != nil || host == "" || strings.Contains(host, "%") { // "[::1%.example.com]" is an address with a zone, however it ends
		return "", false
	}
	if ip, err := netip.ParseAddr(host); err == nil {
		host = ip.String()
	} else if strings.ContainsFunc(host, func(r rune) bool { return r > unicode.MaxASCII }) {
		if host, err = idna.Lookup.ToASCII(host); err != nil {
			return "", false
		}
	}
	host = strings.ToLower(host)
	if strings.HasSuffix(host, abi.CallSuffix+".") {
		host = strings.TrimSuffix(host, ".")
	}
	return net.JoinHostPort(host, strconv.FormatUint(number, 10)), true
}

// Lists reports whether hosts, spelt as in allow_hosts, hold a "host:port". One
// without a port stands for HTTP's and for HTTPS's, and a function's name for its address.
func Lists(hosts []string, hostport string) bool {
	if function, isCall := manifest.Callee(hostport); isCall && slices.Contains(hosts, function) {
		return true
	}
	return listed(hosts, hostport, usualPorts["http"]) || listed(hosts, hostport, usualPorts["https"])
}

func listed(hosts []string, hostport, usualPort string) bool {
	for _, pattern := range hosts {
		allowed := url.URL{Host: pattern}
		wanted, ok := canonical(allowed.Hostname(), cmp.Or(allowed.Port(), usualPort))
		suffix, wild := strings.CutPrefix(wanted, "*")
		if ok && (hostport == wanted || wild && strings.HasSuffix(hostport, suffix)) {
			return true
		}
	}
	return false
}

// LimitOf returns the lowest of a manifest's connection_limits that covers a host, or 0.
func LimitOf(limits map[string]int, target string) (limit int) {
	for pattern, n := range limits {
		if (limit == 0 || n < limit) && Lists([]string{pattern}, target) {
			limit = n
		}
	}
	return limit
}
