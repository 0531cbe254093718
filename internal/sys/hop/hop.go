// Package hop knows the header fields that speak of one connection and not of the
// message, and that an intermediary must therefore not pass on (RFC 9110, section 7.6.1).
package hop

import "strings"

// Content-Length is among them because each hop frames the body anew.
var fields = []string{
	"Connection", "Content-Length", "Http2-Settings", "Keep-Alive", "Proxy-Connection", "Te", "Trailer", "Transfer-Encoding", "Upgrade",
}

// Is reports whether a field is hop-by-hop in every message.
func Is(name string) bool {
	for _, field := range fields {
		if len(name) == len(field) && strings.EqualFold(name, field) {
			return true
		}
	}
	return false
}

// Named holds the further fields that one message's Connection names, in lower case.
// For an ordinary message it stays nil, and costs no allocation.
type Named map[string]bool

// Note takes account of one of the message's fields, whichever it is.
func (n *Named) Note(name, value string) {
	if !strings.EqualFold(name, "Connection") {
		return
	}
	for value != "" {
		var option string
		option, value, _ = strings.Cut(value, ",")
		option = strings.Trim(option, " \t")
		if option == "" || Is(option) || strings.EqualFold(option, "close") {
			continue
		}
		if *n == nil {
			*n = Named{}
		}
		(*n)[lower(option)] = true
	}
}

// Has reports whether the message's Connection names a field.
func (n Named) Has(name string) bool { return n != nil && n[lower(name)] }

// lower copies first, so that its callers' strings may stay on their stacks.
func lower(s string) string { return strings.ToLower(strings.Clone(s)) }
