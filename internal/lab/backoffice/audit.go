package backoffice

import (
	"cmp"
	"context"
	"fmt"
	"hash/fnv"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/forktree/forktree/internal/lab/load"
	"github.com/forktree/forktree/internal/lab/report"
)

// A book is one record of what buyers have got.
type book int

const (
	orders book = iota
	charges
)

func (b book) String() string { return [...]string{"order", "charge"}[b] }

// An Account is all that is known of one buyer. A long run has millions, so
// order ids are kept as hashes.
type Account struct {
	MayHaveRun bool     `json:"ran,omitempty"`
	Books      [2]Entry `json:"books"`
}

// An Entry is a buyer's part of one book.
type Entry struct {
	Count     uint32 `json:"count,omitempty"`
	Order     uint64 `json:"order,omitempty"`     // the last that was entered
	Confirmed uint64 `json:"confirmed,omitempty"` // the one that must be there, since the buyer was told of it
}

// A Ledger holds the books, and what buyers were told. Those of several machines
// merge into one. It survives a round trip through JSON.
type Ledger struct {
	Accounts  map[uint64]Account `json:"accounts"`  // see accountOf
	Anonymous [2]int             `json:"anonymous"` // entries that name no buyer, as the sample's would
}

// NewLedger returns an empty one.
func NewLedger() *Ledger { return &Ledger{Accounts: map[uint64]Account{}} }

// hash is never 0.
func hash(order string) uint64 {
	h := fnv.New64a()
	h.Write([]byte(order))
	return max(h.Sum64(), 1)
}

// accountOf is the buyer's number. Each call that is made for the buyer has an account of its own.
func accountOf(buyer uint64, callPath string) uint64 {
	if callPath == "" {
		return buyer
	}
	return hash(strconv.FormatUint(buyer, 10) + callPath)
}

func (l *Ledger) enter(b book, buyer, order string) {
	digits, _, _ := strings.Cut(buyer, "/")
	number, err := strconv.ParseUint(digits, 10, 64)
	if err != nil {
		l.Anonymous[b]++
		return
	}
	var a Account
	a.Books[b] = Entry{Count: 1, Order: hash(order)}
	l.add(accountOf(number, buyer[len(digits):]), a)
}

// attempt takes the books in which a confirmed order must be.
func (l *Ledger) attempt(r load.Record, books ...book) {
	a := Account{MayHaveRun: r.CouldHaveRun()}
	if r.Verdict == load.Correct {
		for _, b := range books {
			a.Books[b].Confirmed = hash(r.OrderID)
		}
	}
	l.add(accountOf(r.Buyer, r.Path), a)
}

func (l *Ledger) add(buyer uint64, more Account) {
	a := l.Accounts[buyer]
	a.MayHaveRun = a.MayHaveRun || more.MayHaveRun
	for b, entry := range more.Books {
		old := a.Books[b]
		a.Books[b] = Entry{old.Count + entry.Count, cmp.Or(entry.Order, old.Order), cmp.Or(entry.Confirmed, old.Confirmed)}
	}
	l.Accounts[buyer] = a
}

// Merge adds what another machine knows.
func (l *Ledger) Merge(other *Ledger) {
	for buyer, a := range other.Accounts {
		l.add(buyer, a)
	}
	for b, count := range other.Anonymous {
		l.Anonymous[b] += count
	}
}

// wrongs counts each kind of disagreement between a book and what buyers were told.
func (l *Ledger) wrongs(b book) map[string]int {
	found := map[string]int{}
	if l.Anonymous[b] > 0 {
		found[fmt.Sprintf("%ss were made by a warm-up or a sample", b)] = l.Anonymous[b]
	}
	for _, a := range l.Accounts {
		switch entry := a.Books[b]; {
		case entry.Count > 1:
			found[fmt.Sprintf("buyers had their %s doubled", b)]++
		case entry.Confirmed != 0 && entry.Order != entry.Confirmed:
			found[fmt.Sprintf("confirmed %ss were lost", b)]++
		case entry.Count > 0 && !a.MayHaveRun:
			found[fmt.Sprintf("%ss were made for requests that were said not to have run", b)]++
		}
	}
	return found
}

// Audit adds its findings to what a report is made from, as breaches of the promise of one response.
func (l *Ledger) Audit(seen *report.Observations) {
	for _, b := range []book{orders, charges} {
		var entries, unconfirmed uint32
		for _, a := range l.Accounts {
			entries += a.Books[b].Count
			if a.Books[b].Confirmed == 0 {
				unconfirmed += a.Books[b].Count
			}
		}
		if entries > 0 {
			seen.Notes = append(seen.Notes, fmt.Sprintf("%d %ss were audited; the buyers of %d got no correct answer", entries, b, unconfirmed))
		}
		wrongs := l.wrongs(b)
		for _, wrong := range slices.Sorted(maps.Keys(wrongs)) {
			seen.Promises.OneResponse += wrongs[wrong]
			seen.Violations = append(seen.Violations, fmt.Sprintf("one_response: %d %s", wrongs[wrong], wrong))
		}
	}
}

// Attempt enters what a buyer was told.
func (o *Office) Attempt(r load.Record) {
	for _, call := range r.Calls {
		call.Buyer = r.Buyer
		o.Attempt(call)
	}
	var books []book
	if o.extras.Has(Orders) {
		books = append(books, orders)
	}
	if o.paying[r.Function] != nil {
		books = append(books, charges)
	}
	if len(books) > 0 {
		o.mu.Lock()
		defer o.mu.Unlock()
		o.ledger.attempt(r, books...)
	}
}

// TakeLedger follows the last Attempt, and leaves the office an empty one.
func (o *Office) TakeLedger() *Ledger {
	o.mu.Lock()
	defer o.mu.Unlock()
	taken := o.ledger
	o.ledger = NewLedger()
	return taken
}

// Audit takes the ledger, enters the database's orders, and audits it.
func (o *Office) Audit(ctx context.Context, seen *report.Observations) error {
	ledger := o.TakeLedger()
	if len(o.extras) > 0 {
		seen.Notes = append(seen.Notes, "extras: "+strings.Join(o.extras, ", "))
	}
	if o.extras.Has(Ticker) {
		seen.Notes = append(seen.Notes, fmt.Sprintf("prices were read %d times", o.priceReads.Load()))
	}
	if len(o.paying) > 0 {
		seen.Notes = append(seen.Notes, fmt.Sprintf("samples made %d dry runs of a payment", o.dryRuns.Load()))
	}
	if o.Database != nil {
		var buyer, order string
		rows, _ := o.Database.Query(ctx, "SELECT buyer, id FROM orders") // ForEachRow returns the error
		_, err := pgx.ForEachRow(rows, []any{&buyer, &order}, func() error {
			ledger.enter(orders, buyer, order)
			return nil
		})
		if err != nil {
			return fmt.Errorf("read the orders: %w", err)
		}
	}
	ledger.Audit(seen)
	return nil
}
