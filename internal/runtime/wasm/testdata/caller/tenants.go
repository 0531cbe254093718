package main

import (
	"errors"
	"fmt"
	"net/http"
	"time"
)

// actAsBuyer names ?buyer= in its transaction's session. It answers with the name that
// it finds there later, and with the one that a goroutine finds beside the transaction.
func actAsBuyer(w http.ResponseWriter, r *http.Request) {
	const read = "SELECT coalesce(current_setting('shop.buyer', true), '')"
	tx, err := db.BeginTx(r.Context(), nil)
	if err != nil {
		fmt.Fprint(w, err)
		return
	}
	_, err = tx.Exec("SELECT set_config('shop.buyer', $1, false)", r.FormValue("buyer"))
	time.Sleep(2 * time.Millisecond)
	var own, beside string
	besideErr := make(chan error)
	go func() { besideErr <- db.QueryRow(read).Scan(&beside) }()
	err = errors.Join(err, <-besideErr, tx.QueryRow(read).Scan(&own), tx.Commit())
	fmt.Fprintf(w, "%q %q %v", own, beside, err)
}
