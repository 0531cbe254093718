package api

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"net/http"
	"strings"
)

const dashboardPath = "/dashboard/"

// A guard checks tokens.
//
// Browsers send a host's cookies to all its ports, the gateway's included. So
// the dashboard's cookie is confined to a path that no function has, and holds
// not the token but a key derived from it, which can only look.
type guard struct {
	token      string
	cookieName string // differs between clusters on one host
	viewerKey  string
}

func newGuard(token string) guard {
	derive := func(purpose string) string {
		sum := sha256.Sum256([]byte(purpose + "\x00" + token))
		return hex.EncodeToString(sum[:])
	}
	return guard{token: token, cookieName: "forktree-" + derive("cookie name")[:8], viewerKey: derive("dashboard viewer")}
}

// operators admits requests with the token in their Authorization header.
func (g guard) operators(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !g.hasBearer(r) {
			refuse(w)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// viewers also admits the token in the URL, and the cookie given in return.
func (g guard) viewers(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		cookie, _ := r.Cookie(g.cookieName)
		switch {
		case g.isToken(r.URL.Query().Get("token")):
			http.SetCookie(w, &http.Cookie{
				Name: g.cookieName, Value: g.viewerKey, Path: dashboardPath,
				HttpOnly: true, Secure: r.TLS != nil, SameSite: http.SameSiteStrictMode,
			})
		case g.hasBearer(r), cookie != nil && g.token != "" && sameSecret(cookie.Value, g.viewerKey):
		default:
			refuse(w)
			return
		}
		next.ServeHTTP(w, r)
	})
}

func (g guard) hasBearer(r *http.Request) bool {
	token, ok := strings.CutPrefix(r.Header.Get("Authorization"), "Bearer ")
	return ok && g.isToken(token)
}

func (g guard) isToken(given string) bool { return g.token != "" && sameSecret(given, g.token) }

// sameSecret compares hashes, so that its time gives away not even the length.
func sameSecret(a, b string) bool {
	hashA, hashB := sha256.Sum256([]byte(a)), sha256.Sum256([]byte(b))
	return subtle.ConstantTimeCompare(hashA[:], hashB[:]) == 1
}

func refuse(w http.ResponseWriter) {
	w.Header().Set("WWW-Authenticate", `Bearer realm="forktree"`)
	http.Error(w, "This needs the API token, which `forktree token api` prints. "+
		"Send it as `Authorization: Bearer TOKEN`, or open the dashboard as /?token=TOKEN.", http.StatusUnauthorized)
}
