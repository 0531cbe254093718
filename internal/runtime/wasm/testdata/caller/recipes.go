package main

import (
	"context"
	"fmt"
	"log"
	"net/http"
	"sync"
	"time"

	"github.com/forktree/forktree/sdk"
)

// These are the recipes of docs/cloning.md. Each is right as replicas and as clones.

// A price list is loaded whole at start-up. Each instance then fetches what has changed, before it serves and every so often.
var prices = struct {
	sync.Mutex
	byShow  map[string]int
	version int64
}{byShow: map[string]int{}}

func reloadPrices() error {
	rows, err := db.Query("SELECT show, price, version FROM prices WHERE version > $1 ORDER BY version", prices.version)
	if err != nil {
		return err
	}
	defer rows.Close()
	prices.Lock()
	defer prices.Unlock()
	for rows.Next() {
		var show string
		var price int
		if err := rows.Scan(&show, &price, &prices.version); err != nil {
			return err
		}
		prices.byShow[show] = price
	}
	return rows.Err()
}

func keepPricesFresh() {
	mustReload := func() {
		if err := reloadPrices(); err != nil {
			log.Fatal(err) // an instance that cannot have fresh prices does not start
		}
	}
	mustReload()
	sdk.AfterClone(func() {
		mustReload()
		go every(30*time.Second, reloadPrices)
	})
}

func every(period time.Duration, work func() error) {
	for range time.Tick(period) {
		if err := work(); err != nil {
			log.Print(err)
		}
	}
}

// A worker starts in the hook, so no snapshot holds a job, and it takes each job in a transaction.
func workOnJobs() {
	sdk.AfterClone(func() { go every(50*time.Millisecond, doOneJob) })
}

func doOneJob() error {
	_, err := db.Exec(`WITH job AS (DELETE FROM jobs WHERE id = (SELECT id FROM jobs FOR UPDATE SKIP LOCKED LIMIT 1) RETURNING id)
		INSERT INTO done SELECT id, $1 FROM job`, sdk.Identity())
	return err
}

// A batch is sent by a ticker, and by OnFlush before a snapshot and as an instance stops.
var batch struct {
	sync.Mutex
	buyers []string
}

func sendBatch(ctx context.Context) error {
	batch.Lock()
	defer batch.Unlock()
	if len(batch.buyers) == 0 {
		return nil
	}
	_, err := db.ExecContext(ctx, "INSERT INTO sales SELECT unnest($1::text[])", batch.buyers)
	if err == nil {
		batch.buyers = nil
	}
	return err
}

func sendBatches() {
	go every(time.Minute, func() error { return sendBatch(context.Background()) })
	sdk.OnFlush(func(ctx context.Context) {
		if err := sendBatch(ctx); err != nil {
			log.Print(err)
		}
	})
}

// newShop answers with the price of ?show=, and stores ?buyer=.
func newShop() http.Handler {
	keepPricesFresh()
	workOnJobs()
	sendBatches()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !sdk.IsSample(r) {
			batch.Lock()
			batch.buyers = append(batch.buyers, r.FormValue("buyer"))
			batch.Unlock()
		}
		prices.Lock()
		defer prices.Unlock()
		fmt.Fprint(w, prices.byShow[r.FormValue("show")])
	})
}
