package gateway

import (
	"crypto/rand"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/serve/cookie"
)

// ownSecret signs the cookies of a gateway that was given no secret.
var ownSecret = []byte(rand.Text())

// signer returns the one for a function's cookies of that name.
func (g *Gateway) signer(name, function string) *cookie.Signer {
	if len(g.options.CookieSecrets) == 0 {
		return cookie.NewSigner([][]byte{ownSecret}, name, function)
	}
	return cookie.NewSigner(g.options.CookieSecrets, name, function)
}

// findCookie is cookie.Signer.Find, for the request.
func (x *Exchange) findCookie(s *cookie.Signer, dst []byte) (payload []byte, former, ok bool) {
	return s.Find(dst, x.request.Header.PeekAll("Cookie"))
}

// A cookieScope is where a browser sends a cookie back.
type cookieScope struct {
	function string // set if it was reached at /function/NAME, on a host that it shares
	https    bool
}

// scopeOf takes the URI as the function sees it.
func (f *Function) scopeOf(x *Exchange, uri string, from sender) cookieScope {
	scope := cookieScope{https: from.https}
	if uri != x.uri {
		scope.function = f.spec.Load().Name
	}
	return scope
}

// setCookie adds a cookie to the answer, unless that is a problem. It lasts for the browser's session if maxAge is 0, and is deleted if that is negative.
func (x *Exchange) setCookie(s *cookie.Signer, payload []byte, scope cookieScope, maxAge time.Duration) {
	x.setPair(s.Append(make([]byte, 0, 256), payload), scope, maxAge)
}

// setPair is setCookie for a name and a value, as they are sent.
func (x *Exchange) setPair(pair []byte, scope cookieScope, maxAge time.Duration) {
	b := append(pair, "; HttpOnly; Path=/"...)
	if scope.function != "" {
		b = append(append(b, "function/"...), scope.function...)
	}
	if maxAge != 0 {
		b = strconv.AppendInt(append(b, "; Max-Age="...), int64(max(0, maxAge+time.Second-1)/time.Second), 10)
	}
	if scope.https { // a buyer comes back from a payment provider's page by another site's POST
		b = append(b, "; Secure; SameSite=None"...)
	}
	x.cookies = append(x.cookies, string(b))
}

// addCookies goes with a head, and returns the function's fields as they must be beside them.
func (x *Exchange) addCookies(fields []abi.Field) []abi.Field {
	if len(x.cookies) == 0 {
		return fields
	}
	if x.addSetCookies(); slices.ContainsFunc(fields, speaksToCaches) {
		return forOneBuyer(fields)
	}
	x.addField("Cache-Control", "private")
	return fields
}

func (x *Exchange) addSetCookies() {
	for _, value := range x.cookies {
		x.addField("Set-Cookie", value)
	}
	x.cookies = x.cookies[:0]
}

// forOneBuyer returns an answer's fields such that no shared cache stores it. What they tell a browser's own cache stays.
func forOneBuyer(fields []abi.Field) []abi.Field {
	control := "private"
	fields = slices.DeleteFunc(append(make([]abi.Field, 0, len(fields)+1), fields...), func(field abi.Field) bool {
		name := strings.TrimRight(field.Name, " \t")
		if !strings.EqualFold(name, "Cache-Control") {
			return overridesCacheControl(name)
		}
		for directive := range strings.SplitSeq(field.Value, ",") {
			directive = strings.TrimSpace(directive)
			switch word, _, _ := strings.Cut(strings.ToLower(directive), "="); word {
			case "no-cache": // which may list fields, in quotes and with commas
				control += ", no-cache"
			case "no-store", "max-age", "must-revalidate", "no-transform", "immutable", "stale-while-revalidate", "stale-if-error":
				control += ", " + directive
			}
		}
		return true
	})
	return append(fields, abi.Field{Name: "Cache-Control", Value: control})
}

func speaksToCaches(field abi.Field) bool {
	name := strings.TrimRight(field.Name, " \t")
	return strings.EqualFold(name, "Cache-Control") || overridesCacheControl(name)
}

// overridesCacheControl knows the fields that a CDN or a proxy obeys in its place, such as CDN-Cache-Control of RFC 9213.
func overridesCacheControl(name string) bool {
	const suffix = "-Cache-Control"
	return len(name) > len(suffix) && strings.EqualFold(name[len(name)-len(suffix):], suffix) ||
		strings.EqualFold(name, "Surrogate-Control") || strings.EqualFold(name, "Edge-Control") || strings.EqualFold(name, "X-Accel-Expires")
}
