// Package backoffice runs what the checkout calls: a database, a payment
// provider and a price list. Afterwards it audits the orders and the charges.
package backoffice

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forktree/forktree/internal/lab/database"
	"github.com/forktree/forktree/internal/lab/scenario"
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

// Secret is the name under which the checkout looks for its database.
const Secret = "orders"

const schema = "CREATE TABLE orders (id text NOT NULL, buyer text NOT NULL, cents bigint NOT NULL)"

// An Office serves one run.
type Office struct {
	Database *database.Server // nil without Orders

	extras     Extras
	paying     map[string]*scenario.Function // by name
	host       string
	stop       func()
	priceReads atomic.Int64
	dryRuns    atomic.Int64

	mu       sync.Mutex
	ledger   *Ledger
	troubles map[string]*scenario.Troubles // by function
	born     time.Time
}

// New returns the office at an address, whose port may be 0 if it is this process that opens it.
func New(s *scenario.Scenario, extras Extras, host string) *Office {
	o := &Office{extras: extras, paying: map[string]*scenario.Function{}, host: host, stop: func() {}, ledger: NewLedger()}
	o.troubles, o.born = map[string]*scenario.Troubles{}, time.Now()
	for _, f := range s.Functions {
		if f.Payment > 0 || extras.Has(Payments) {
			o.paying[f.Name], o.troubles[f.Name] = &f, new(scenario.Troubles)
		}
	}
	return o
}

// Open starts what the checkouts call.
func (o *Office) Open(ctx context.Context) error {
	for _, extra := range o.extras {
		if !slices.Contains(All, extra) {
			return fmt.Errorf("there is no extra %q; choose from %s", extra, strings.Join(All, ", "))
		}
	}
	listener, err := net.Listen("tcp", o.host)
	if err != nil {
		return err
	}
	serving, cancel := context.WithCancel(context.Background())
	o.host = listener.Addr().String()
	o.stop = func() {
		cancel()
		listener.Close()
	}
	go o.serve(serving, listener)
	if o.extras.Has(Orders) {
		if o.Database, err = database.Start(ctx, schema); err != nil {
			o.stop()
		}
	}
	return err
}

// Close stops it all, and deletes the database.
func (o *Office) Close() {
	o.stop()
	if o.Database != nil {
		o.Database.Stop()
	}
}

// BuildTags returns those that the Go checkout needs.
func (o *Office) BuildTags() []string {
	tags := slices.DeleteFunc([]string{AfterFunc, Ticker, Orders}, func(tag string) bool { return !o.extras.Has(tag) })
	if len(o.paying) > 0 {
		tags = append(tags, Payments)
	}
	return tags
}

// Audits reports whether there will be orders or charges, for which buyers must be named.
func (o *Office) Audits() bool { return o.extras.Has(Orders) || len(o.paying) > 0 }

// Configure lets a function's checkout reach the office.
func (o *Office) Configure(fn *manifest.Function) {
	pays := o.paying[fn.Name] != nil
	if o.extras.Has(Ticker) || pays {
		fn.AllowHosts = []string{o.host}
	}
	if o.extras.Has(Ticker) {
		fn.Env["PRICES_URL"], fn.BackgroundHosts = "http://"+o.host+"/prices", []string{o.host}
	}
	if pays {
		fn.Env["PAYMENTS_URL"] = "http://" + o.host + "/charges/" + fn.Name
	}
	if o.extras.Has(Orders) {
		fn.Databases = []string{Secret}
	}
	fn.Clone.WarmupHosts = slices.Concat(fn.AllowHosts, fn.Databases, fn.Calls) // the sample calls them
}
