package backoffice

import (
	"context"
	"fmt"
	"hash/maphash"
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

// An account is all that is known of one buyer. A long run has millions, so
// order ids are kept as hashes.
type account struct {
	mayHaveRun bool
	confirmed  uint64 // the order that the buyer was told of, or 0
	entries    [2]struct {
		count uint32
		order uint64
	}
}

type ledger struct {
	accounts  map[uint64]account // by the buyer's number
	anonymous [2]int             // entries that name no buyer, as the sample's would
}

var seed = maphash.MakeSeed()

func hash(order string) uint64 { return maphash.String(seed, order) | 1 }

func (l *ledger) enter(b book, buyer, order string) {
	number, err := strconv.ParseUint(buyer, 10, 64)
	if err != nil {
		l.anonymous[b]++
		return
	}
	a := l.accounts[number]
	a.entries[b].count++
	a.entries[b].order = hash(order)
	l.accounts[number] = a
}

func (l *ledger) attempt(r load.Record) {
	a := l.accounts[r.Buyer]
	a.mayHaveRun = a.mayHaveRun || r.Transport != load.NoConnection && (!r.Problem || r.MayHaveRun)
	if r.Verdict == load.Correct {
		a.confirmed = hash(r.OrderID)
	}
	l.accounts[r.Buyer] = a
}

// wrongs counts each kind of disagreement between the books and what buyers were told.
func (l *ledger) wrongs(books ...book) map[string]int {
	found := map[string]int{}
	for _, b := range books {
		if l.anonymous[b] > 0 {
			found[fmt.Sprintf("%ss were made by a warm-up or a sample", b)] = l.anonymous[b]
		}
		for _, a := range l.accounts {
			switch entry := a.entries[b]; {
			case entry.count > 1:
				found[fmt.Sprintf("buyers had their %s doubled", b)]++
			case a.confirmed != 0 && entry.order != a.confirmed:
				found[fmt.Sprintf("confirmed %ss were lost", b)]++
			case entry.count > 0 && !a.mayHaveRun:
				found[fmt.Sprintf("%ss were made for requests that were said not to have run", b)]++
			}
		}
	}
	return found
}

// Attempt enters what a buyer was told.
func (o *Office) Attempt(r load.Record) {
	if o.Database != nil {
		o.mu.Lock()
		defer o.mu.Unlock()
		o.ledger.attempt(r)
	}
}

// Audit follows the last Attempt. It adds its findings to what a report is made
// from, as breaches of the promise of one response.
func (o *Office) Audit(ctx context.Context, seen *report.Observations) error {
	if len(o.extras) == 0 {
		return nil
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	summary := "extras: " + strings.Join(o.extras, ", ")
	if o.extras.Has(Ticker) {
		summary += fmt.Sprintf("; prices were read %d times", o.priceReads.Load())
	}
	if o.Database != nil {
		var buyer, order string
		rows, _ := o.Database.Query(ctx, "SELECT buyer, id FROM orders") // ForEachRow returns the error
		read, err := pgx.ForEachRow(rows, []any{&buyer, &order}, func() error {
			o.ledger.enter(orders, buyer, order)
			return nil
		})
		if err != nil {
			return fmt.Errorf("read the orders: %w", err)
		}
		summary += fmt.Sprintf("; %d orders were audited", read.RowsAffected())
		books := []book{orders}
		if o.extras.Has(Payments) {
			books = append(books, charges)
		}
		wrongs := o.ledger.wrongs(books...)
		for _, wrong := range slices.Sorted(maps.Keys(wrongs)) {
			seen.Promises.OneResponse += wrongs[wrong]
			seen.Violations = append(seen.Violations, fmt.Sprintf("one_response: %d %s", wrongs[wrong], wrong))
		}
	}
	seen.Notes = append(seen.Notes, summary)
	return nil
}
