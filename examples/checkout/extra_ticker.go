//go:build ticker

// This tag adds a reload in the background, as a real checkout has. It is off so that benchmarks compare with earlier
// ones. Turn it on to see what that costs: an on-sale lost nothing. See journal/decisions/scheduler.md in forktree's source.

package main

import (
	"errors"
	"io"
	"log"
	"net/http"
	"os"
	"time"
)

// newPrices passes each list to the next checkout, since only that may touch the offers.
var newPrices = make(chan []byte, 1)

func applyPrices(s *shop, _ *http.Request, _ *order) error {
	select {
	case list := <-newPrices:
		return s.reprice(list)
	default:
		return nil
	}
}

func init() {
	extras = append(extras, applyPrices)
	go func() {
		for range time.Tick(time.Second) {
			list, err := fetchPrices()
			if err != nil {
				log.Print("reloading prices: ", err)
				continue
			}
			select {
			case <-newPrices: // which is out of date now
			default:
			}
			newPrices <- list
		}
	}()
}

func fetchPrices() ([]byte, error) {
	response, err := http.Get(os.Getenv("PRICES_URL"))
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, errors.New(response.Status)
	}
	return io.ReadAll(response.Body)
}
