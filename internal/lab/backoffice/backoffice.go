// Package backoffice runs what the checkout's extras call: a database, a payment
// provider and a price list. Afterwards it audits the orders and the charges.
package backoffice

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/forktree/forktree/internal/lab/database"
	"github.com/forktree/forktree/internal/manifest"
)

// Extras are work that the checkout does beside its sale. Its README describes each.
type Extras []string

// The extras.
const (
	AfterFunc = "afterfunc"
	Ticker    = "ticker"
	Orders    = "orders"
	Payments  = "payments" // implies Orders
)

// All lists them.
var All = Extras{AfterFunc, Ticker, Orders, Payments}

// Has reports whether the extra is among them, or implied.
func (e Extras) Has(extra string) bool {
	return slices.Contains(e, extra) || extra == Orders && slices.Contains(e, Payments)
}

// BuildTags returns those that the checkout needs.
func (e Extras) BuildTags() []string {
	return slices.DeleteFunc([]string{AfterFunc, Ticker, Orders}, func(tag string) bool { return !e.Has(tag) })
}

// Secret is the name under which the checkout looks for its database.
const Secret = "orders"

const schema = "CREATE TABLE orders (id text NOT NULL, buyer text NOT NULL, cents bigint NOT NULL)"

// An Office serves one run.
type Office struct {
	Database *database.Server // nil without Orders

	extras     Extras
	host       string
	server     http.Server
	priceReads atomic.Int64

	mu     sync.Mutex
	ledger ledger
}

// Open starts what the extras need.
func Open(ctx context.Context, extras Extras) (*Office, error) {
	for _, extra := range extras {
		if !slices.Contains(All, extra) {
			return nil, fmt.Errorf("there is no extra %q; choose from %s", extra, strings.Join(All, ", "))
		}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	o := &Office{extras: extras, host: listener.Addr().String(), ledger: ledger{accounts: map[uint64]account{}}}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /prices", func(http.ResponseWriter, *http.Request) { o.priceReads.Add(1) }) // none changes, as the oracle assumes
	mux.HandleFunc("POST /charges", func(_ http.ResponseWriter, r *http.Request) {
		o.mu.Lock()
		defer o.mu.Unlock()
		o.ledger.enter(charges, r.FormValue("buyer"), r.FormValue("order"))
	})
	o.server.Handler = mux
	go o.server.Serve(listener) // until Close
	if extras.Has(Orders) {
		if o.Database, err = database.Start(ctx, schema); err != nil {
			return nil, errors.Join(err, o.server.Close())
		}
	}
	return o, nil
}

// Close stops it all, and deletes the database.
func (o *Office) Close() {
	o.server.Close()
	if o.Database != nil {
		o.Database.Stop()
	}
}

// Configure gives the checkout's manifest what the extras need.
func (o *Office) Configure(fn *manifest.Function) {
	if o.extras.Has(Ticker) || o.extras.Has(Payments) {
		fn.AllowHosts = []string{o.host}
	}
	if o.extras.Has(Ticker) {
		fn.Env["PRICES_URL"], fn.BackgroundHosts = "http://"+o.host+"/prices", []string{o.host}
	}
	if o.extras.Has(Payments) {
		fn.Env["PAYMENTS_URL"] = "http://" + o.host + "/charges"
	}
	if o.extras.Has(Orders) {
		fn.Databases = []string{Secret}
	}
	fn.Clone.WarmupHosts = slices.Concat(fn.AllowHosts, fn.Databases) // the sample calls them
}
