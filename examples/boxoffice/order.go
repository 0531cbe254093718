package main

import (
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"net/http"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

const (
	maxSeats     = 6
	maxTextBytes = 200
)

type order struct {
	Number int64    `json:"number"`
	Buyer  string   `json:"buyer"`
	Seats  []string `json:"seats"`
	Cents  int      `json:"cents"`
}

func (o *office) order(r *http.Request) (any, error) {
	key := r.Header.Get("Idempotency-Key")
	if !isPlainText(key) {
		return nil, refusal{http.StatusBadRequest, "Send an Idempotency-Key header: random, and the same on every try of one order."}
	}
	var asked order
	if json.NewDecoder(r.Body).Decode(&asked) != nil || !isPlainText(asked.Buyer) || len(asked.Seats) == 0 || len(asked.Seats) > maxSeats {
		return nil, refusal{http.StatusBadRequest, fmt.Sprintf("Give the buyer's name, and from 1 to %d seats.", maxSeats)}
	}
	wanted := order{Buyer: asked.Buyer, Seats: slices.Compact(slices.Sorted(slices.Values(asked.Seats)))}
	for _, id := range wanted.Seats {
		cents, ok := o.hall.prices[id]
		if !ok {
			return nil, refusal{http.StatusBadRequest, fmt.Sprintf("There is no seat %.20q.", id)}
		}
		wanted.Cents += cents
	}
	return o.sell(r.Context(), key, wanted)
}

func isPlainText(text string) bool {
	return text != "" && len(text) <= maxTextBytes && utf8.ValidString(text) && !strings.ContainsFunc(text, unicode.IsControl)
}

// sell makes the order and takes its seats in one transaction. If this instance
// or its node dies at any point, either both have happened or neither has.
func (o *office) sell(ctx context.Context, key string, wanted order) (order, error) {
	tx, err := o.db.BeginTx(ctx, nil)
	if err != nil {
		return order{}, err
	}
	defer tx.Rollback()

	// A second try of the same order waits here until the first has ended.
	seats := strings.Join(wanted.Seats, ",")
	err = tx.QueryRowContext(ctx, `INSERT INTO orders (key, buyer, seats, cents) VALUES ($1, $2, $3, $4) ON CONFLICT (key) DO NOTHING RETURNING number`,
		key, wanted.Buyer, seats, wanted.Cents).Scan(&wanted.Number)
	if errors.Is(err, sql.ErrNoRows) {
		return earlierOrder(ctx, tx, key, wanted)
	} else if err != nil {
		return order{}, err
	}

	// Everyone locks seats in the same order, so no two buyers deadlock.
	taken, err := tx.ExecContext(ctx, `UPDATE seats SET sold_to = $1 WHERE id IN (
		SELECT id FROM seats WHERE id = ANY ($2) AND sold_to IS NULL ORDER BY id FOR UPDATE)`, wanted.Number, wanted.Seats)
	if err != nil {
		return order{}, err
	}
	if count, _ := taken.RowsAffected(); int(count) != len(wanted.Seats) {
		return order{}, refusal{http.StatusConflict, "Someone was quicker to one of those seats."}
	}
	if err := tx.Commit(); err != nil {
		return order{}, err
	}
	log.Printf("order %d: %s", wanted.Number, seats)
	return wanted, nil
}

// earlierOrder gives a repeated request the answer that the first one earned.
func earlierOrder(ctx context.Context, tx *sql.Tx, key string, wanted order) (order, error) {
	var buyer, seats string
	err := tx.QueryRowContext(ctx, `SELECT number, buyer, seats, cents FROM orders WHERE key = $1`, key).Scan(&wanted.Number, &buyer, &seats, &wanted.Cents)
	if err == nil && (buyer != wanted.Buyer || seats != strings.Join(wanted.Seats, ",")) {
		err = refusal{http.StatusUnprocessableEntity, "That Idempotency-Key was used for a different order."}
	}
	return wanted, err
}
