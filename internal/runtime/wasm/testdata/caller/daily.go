package main

import (
	"os"
	"time"
)

// With DAILY, start-up reads the sales in a transaction, and a ticker runs that statement in one each day.
// With DAILY_IF_SOLD the ticker reads them as start-up did, and runs its statement only if there are any.
func init() {
	if text := os.Getenv("DAILY_IF_SOLD"); text != "" {
		anySold := func() bool { return db.QueryRow("SELECT buyer FROM sales").Scan(new(string)) == nil }
		anySold()
		go func() {
			for range time.Tick(24 * time.Hour) {
				if anySold() {
					db.Exec(text)
				}
			}
		}()
	}
	text := os.Getenv("DAILY")
	if text == "" {
		return
	}
	run := func(text string) {
		if tx, err := db.Begin(); err == nil {
			tx.Exec(text)
			tx.Commit()
		}
	}
	run("SELECT * FROM sales")
	go func() {
		for range time.Tick(24 * time.Hour) {
			run(text)
		}
	}()
}
