package main

import (
	"os"
	"time"
)

// With DAILY, start-up reads the sales in a transaction, and a ticker runs that statement in one each day.
func init() {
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
