package main

import (
	"database/sql"
	"net/http"
	"strings"
)

type seat struct {
	ID    string `json:"id"`
	Row   string `json:"row"`
	Cents int    `json:"cents"`
}

type hall struct {
	seats  []seat // row by row
	prices map[string]int
}

func loadHall(db *sql.DB) (*hall, error) {
	rows, err := db.Query(`SELECT id, rank, cents FROM seats ORDER BY rank, place`)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	h := &hall{prices: map[string]int{}}
	for rows.Next() {
		var s seat
		if err := rows.Scan(&s.ID, &s.Row, &s.Cents); err != nil {
			return nil, err
		}
		h.seats, h.prices[s.ID] = append(h.seats, s), s.Cents
	}
	return h, rows.Err()
}

func (o *office) soldSeats(r *http.Request) (any, error) {
	var sold string
	err := o.db.QueryRowContext(r.Context(), `SELECT coalesce(string_agg(id, ' '), '') FROM seats WHERE sold_to IS NOT NULL`).Scan(&sold)
	return map[string][]string{"sold": strings.Fields(sold)}, err
}
