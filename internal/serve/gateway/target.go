package gateway

import (
	"errors"
	"net/netip"
	"strings"

	"golang.org/x/net/http/httpguts"
)

var errBadTarget = errors.New("the request's target or Host is not well formed")

// parseTarget returns the path with its query, and the host, that a request asks for (RFC 9112, section 3.2).
func parseTarget(target, hostField string) (uri, host string, err error) {
	if !isHost(hostField) {
		return "", "", errBadTarget
	}
	if strings.HasPrefix(target, "/") || target == "*" {
		return target, hostField, nil
	}
	// The form that proxies send. Its host wins over the field's.
	scheme, host, _ := strings.Cut(target, "://")
	if end := strings.IndexAny(host, "/?"); end >= 0 {
		host, uri = host[:end], host[end:]
	}
	if !strings.EqualFold(scheme, "http") && !strings.EqualFold(scheme, "https") || host == "" || !isHost(host) {
		return "", "", errBadTarget
	}
	if !strings.HasPrefix(uri, "/") {
		uri = "/" + uri
	}
	return uri, host, nil
}

// isHost takes a name or an address, with or without a port. HTTP/1.0 may have none.
func isHost(authority string) bool {
	if authority == "" {
		return true
	}
	name := authority
	if before, hasPort := strings.CutSuffix(strings.TrimRight(authority, "0123456789"), ":"); hasPort {
		name = before
	}
	if inner, bracketed := strings.CutPrefix(name, "["); bracketed {
		inner, closed := strings.CutSuffix(inner, "]")
		ip, _ := netip.ParseAddr(inner)
		return closed && ip.Is6() && httpguts.ValidHostHeader(name)
	}
	return name != "" && httpguts.ValidHostHeader(name) && !strings.ContainsAny(name, ":[]")
}
