package api

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"fmt"
	"hash/crc32"
	"net/http"
	"strings"
	"time"

	"github.com/forktree/forktree/internal/peer/lobby"
)

const dashboardPath = "/dashboard/"

// A guard checks tokens.
//
// Browsers send a host's cookies to all its ports, the gateway's included. So
// the dashboard's cookie is confined to a path that no function has, and holds
// not the token but a key that can only look. The key ends with the process, so
// it is of no use to whoever binds a dead node's port.
type guard struct {
	token     string
	viewerKey string
	tickets   *tickets
}

func newGuard(token string) guard { return guard{token, rand.Text(), &tickets{}} }

// cookieName differs between the ports of one host.
func cookieName(r *http.Request) string {
	return fmt.Sprintf("forktree-%08x", crc32.ChecksumIEEE([]byte(r.Host)))
}

// operators admits requests with the token in their Authorization header.
func (g guard) operators(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !g.hasBearer(r) {
			refuse(w)
			return
		}
		lobby.Admit(r)
		next.ServeHTTP(w, r)
	})
}

// viewers also admits a ticket in the URL, and the cookie given in return.
func (g guard) viewers(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		cookie, _ := r.Cookie(cookieName(r))
		switch {
		case g.tickets.redeem(r.URL.Query().Get("ticket"), time.Now()):
			http.SetCookie(w, &http.Cookie{
				Name: cookieName(r), Value: g.viewerKey, Path: dashboardPath,
				HttpOnly: true, Secure: r.TLS != nil, SameSite: http.SameSiteStrictMode,
			})
		case g.hasBearer(r), cookie != nil && sameSecret(cookie.Value, g.viewerKey):
		default:
			refuse(w)
			return
		}
		lobby.Admit(r)
		next.ServeHTTP(w, r)
	})
}

func (g guard) hasBearer(r *http.Request) bool {
	token, ok := strings.CutPrefix(r.Header.Get("Authorization"), "Bearer ")
	return ok && g.token != "" && sameSecret(token, g.token)
}

// sameSecret compares hashes, so that its time gives away not even the length.
func sameSecret(a, b string) bool {
	hashA, hashB := sha256.Sum256([]byte(a)), sha256.Sum256([]byte(b))
	return subtle.ConstantTimeCompare(hashA[:], hashB[:]) == 1
}

func refuse(w http.ResponseWriter) {
	w.Header().Set("Connection", "close") // so that the answer does not wait for a body
	w.Header().Set("WWW-Authenticate", `Bearer realm="forktree"`)
	http.Error(w, "Run `forktree dashboard` for a fresh link to the dashboard. The API needs the token that "+
		"`forktree token api` prints, as `Authorization: Bearer TOKEN`.", http.StatusUnauthorized)
}
