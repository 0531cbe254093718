package api

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"fmt"
	"hash/crc32"
	"net/http"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/forktree/forktree/internal/control/access"
	"github.com/forktree/forktree/internal/peer/lobby"
	"github.com/forktree/forktree/internal/sys/poll"
)

const (
	dashboardPath = "/dashboard/"
	// recheckPeriod is how often an open call's token is checked again.
	recheckPeriod = 250 * time.Millisecond
)

// A caller is whoever sent a request to the control port.
type caller struct {
	name string
	hash string // of a named token, which tells it from others that have had the name
	access.Grant
}

var (
	clusterCaller = caller{name: access.ClusterName, Grant: access.Grant{Role: access.Owner}}
	unknownCaller = caller{name: access.UnknownName}
)

type callerKey struct{}

// callerOf returns one who may do nothing, unless ctx is that of a request to the control port.
func callerOf(ctx context.Context) caller {
	who, _ := ctx.Value(callerKey{}).(caller)
	return who
}

// A guard finds out who is calling. The rules say what they may do.
//
// Browsers send a host's cookies to all its ports, the gateway's included. So
// the dashboard's cookie is confined to a path that no function has, and holds
// not the token but a session that can only look. Sessions end with the process, so
// they are of no use to whoever binds a dead node's port.
type guard struct {
	token     string
	viewerKey string // signs sessions
	tickets   *tickets
	named     keyring                            // nil if there are no named tokens
	refused   func(*http.Request, caller, error) // is told of requests with no valid token
}

// A keyring has the named tokens.
type keyring interface {
	// find also names the holder of a token that is no longer valid.
	find(hash string) (caller, error)
	// confirm fails if the node may have missed a revocation.
	confirm(context.Context) error
	// catchUp tries to learn of every token that has been created so far.
	catchUp(context.Context)
}

func newGuard(token string) guard {
	return guard{token: token, viewerKey: rand.Text(), tickets: &tickets{}, refused: func(*http.Request, caller, error) {}}
}

// cookieName differs between the ports of one host.
func cookieName(r *http.Request) string {
	return fmt.Sprintf("forktree-%08x", crc32.ChecksumIEEE([]byte(r.Host)))
}

// operators admits requests with a token in their Authorization header.
func (g guard) operators(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		who, err := g.byBearer(r)
		if err != nil {
			g.refused(r, who, err)
			refuse(w, r, err)
			return
		}
		g.admit(w, r, who, next)
	})
}

// viewers also admits a ticket in the URL, and the cookie given in return.
func (g guard) viewers(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		who, err := g.byBearer(r)
		cookie, _ := r.Cookie(cookieName(r))
		if session, ok := g.tickets.redeem(r.URL.Query().Get("ticket"), time.Now()); ok {
			http.SetCookie(w, &http.Cookie{
				Name: cookieName(r), Value: session, Path: dashboardPath,
				HttpOnly: true, Secure: r.TLS != nil, SameSite: http.SameSiteStrictMode,
			})
			who, err = g.bySession(session)
		} else if err != nil && cookie != nil {
			who, err = g.bySession(cookie.Value)
		}
		if err != nil {
			g.refused(r, who, err)
			refuse(w, r, err)
			return
		}
		g.admit(w, r, who, next)
	})
}

func (g guard) byBearer(r *http.Request) (caller, error) {
	token, ok := strings.CutPrefix(r.Header.Get("Authorization"), "Bearer ")
	switch {
	case !ok || g.token == "":
	case sameSecret(token, g.token):
		return clusterCaller, nil
	case g.named != nil:
		hash := access.Issuer{Key: g.token}.Hash(token)
		if who, _ := g.named.find(hash); who.name == unknownCaller.name && len(token) == len(g.token) { // all tokens have one length
			g.named.catchUp(r.Context())
		}
		return g.named.find(hash)
	}
	return unknownCaller, errUnknownToken()
}

// session returns what stands for the caller's token in a cookie.
func (g guard) session(who caller) string { return who.hash + "." + access.Sign(g.viewerKey, who.hash) }

func (g guard) bySession(session string) (caller, error) {
	hash, _, _ := strings.Cut(session, ".")
	switch {
	case !sameSecret(session, g.session(caller{hash: hash})):
		return unknownCaller, errUnknownToken()
	case hash == clusterCaller.hash:
		return clusterCaller, nil
	}
	return g.named.find(hash)
}

// admit serves a request for as long as its token stays valid.
func (g guard) admit(w http.ResponseWriter, r *http.Request, who caller, next http.Handler) {
	lobby.Admit(r)
	if r.Trailer == nil {
		r.Trailer = http.Header{} // so that copies of the request see one that was not announced
	}
	ctx := context.WithValue(r.Context(), callerKey{}, who)
	if who.Role == access.Owner {
		next.ServeHTTP(w, r.WithContext(ctx))
		return
	}
	if err := g.recheck(ctx, who); err != nil {
		g.refused(r, who, err)
		refuse(w, r, err)
		return
	}
	var watching sync.WaitGroup
	defer watching.Wait()
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	watched, unwatch := context.WithCancel(ctx)
	defer unwatch()
	ctx = context.WithValue(ctx, unwatchKey{}, unwatch)
	watching.Go(func() {
		if err := g.watch(watched, who); err != nil {
			end(err)
			// A handler that waits for its client does not see the context end. These fail only if the client has gone.
			_ = http.NewResponseController(w).SetReadDeadline(time.Now())
			_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(nodePatience))
		}
	})
	next.ServeHTTP(w, r.WithContext(ctx))
}

type unwatchKey struct{}

// outliveToken lets the request go on once its token has ended.
func outliveToken(ctx context.Context) {
	if unwatch, ok := ctx.Value(unwatchKey{}).(context.CancelFunc); ok {
		unwatch()
	}
}

func (g guard) recheck(ctx context.Context, who caller) error {
	unconfirmed := g.named.confirm(ctx)
	if _, err := g.named.find(who.hash); err != nil {
		return err
	}
	return unconfirmed
}

// watch returns why an open call must end, or nil once ctx has. One failure to confirm, as in an election, is borne.
func (g guard) watch(ctx context.Context, who caller) error {
	for doubted := false; poll.Sleep(ctx, recheckPeriod); {
		err := g.recheck(ctx, who)
		if err != nil && ctx.Err() == nil && (doubted || connect.CodeOf(err) == connect.CodeUnauthenticated) {
			return err
		}
		doubted = err != nil
	}
	return nil
}

// sameSecret compares hashes, so that its time gives away not even the length.
func sameSecret(a, b string) bool {
	hashA, hashB := sha256.Sum256([]byte(a)), sha256.Sum256([]byte(b))
	return subtle.ConstantTimeCompare(hashA[:], hashB[:]) == 1
}

func errUnknownToken() error {
	return errorf(connect.CodeUnauthenticated, "it has no such token; on one of its nodes, `forktree token api` prints the cluster's own")
}

// refuse answers a call in its protocol, and any other request in plain text.
func refuse(w http.ResponseWriter, r *http.Request, err error) {
	w.Header().Set("Connection", "close") // so that the answer does not wait for a body
	status, text := http.StatusServiceUnavailable, plainError(err).Error()
	switch connect.CodeOf(err) {
	case connect.CodePermissionDenied:
		status = http.StatusForbidden
	case connect.CodeUnauthenticated:
		w.Header().Set("WWW-Authenticate", `Bearer realm="forktree"`)
		status, text = http.StatusUnauthorized, "Run `forktree dashboard` for a fresh link to the dashboard. The API needs a valid "+
			"token, from `forktree token create` or `forktree token api`, as `Authorization: Bearer TOKEN`."
	}
	if isCall(r) {
		_ = connect.NewErrorWriter().Write(w, r, err) // fails only if the caller has gone
		return
	}
	http.Error(w, text, status)
}
