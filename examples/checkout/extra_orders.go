//go:build orders

// This tag adds a database, as a real checkout has. It is off so that benchmarks compare with earlier ones. Turn it on to
// see what that costs: an on-sale lost 15 to 31%. See journal/decisions/scheduler.md in forktree's source.

package main

import (
	"net/http"

	"github.com/forktree/forktree/sdk"
	"github.com/forktree/forktree/sdk/postgres"
)

var db = postgres.Open("orders")

func init() { extras = append(extras, record) }

const insertOrder = "INSERT INTO orders (id, buyer, cents) VALUES ($1, $2, $3)"

// record does nothing to stop an order from being made twice, so that the lab
// would see a request that ran twice.
func record(s *shop, r *http.Request, o *order) error {
	ctx, buyer := r.Context(), r.Header.Get("Buyer")
	if paymentsURL == "" && !sdk.IsSample(r) {
		_, err := db.ExecContext(ctx, insertOrder, o.Order, buyer, o.TotalCents)
		return err
	}
	tx, err := db.BeginTx(ctx, nil)
	if err != nil {
		return err
	}
	defer tx.Rollback()
	if _, err := tx.ExecContext(ctx, insertOrder, o.Order, buyer, o.TotalCents); err != nil {
		return err
	}
	if err := pay(s, r, o); err != nil || sdk.IsSample(r) {
		return err // the sample goes this far, to warm the way
	}
	return tx.Commit()
}
