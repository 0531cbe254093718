//go:build payments || orders

package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"github.com/forktree/forktree/sdk"
)

var (
	paymentsURL = os.Getenv("PAYMENTS_URL")
	provider    = &http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{MaxIdleConnsPerHost: 256}}
	// lockedUntil is set when the provider locks this instance out.
	lockedUntil atomic.Int64
)

type charge struct {
	Order  string `json:"order"`
	Buyer  string `json:"buyer"`
	Cents  uint64 `json:"cents"`
	DryRun bool   `json:"dry_run"`
}

// pay never tries again, since a call that failed may have charged the buyer.
func pay(_ *shop, r *http.Request, o *order) error {
	if paymentsURL == "" {
		return nil
	}
	began := now()
	if began < time.Duration(lockedUntil.Load()) {
		return fmt.Errorf("%w: this instance is locked out", errPayment)
	}
	if err := callProvider(r, charge{o.Order, r.Header.Get("Buyer"), o.TotalCents, sdk.IsSample(r)}); err != nil {
		return fmt.Errorf("%w: %w", errPayment, err)
	}
	o.waiting += now() - began
	return nil
}

func callProvider(r *http.Request, c charge) error {
	body, err := json.Marshal(c)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(r.Context(), http.MethodPost, paymentsURL, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := provider.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err != nil {
		return err
	}
	var verdict struct {
		Approved bool  `json:"approved"`
		LockedMS int64 `json:"locked_ms"`
	}
	if json.Unmarshal(body, &verdict) != nil || response.StatusCode != http.StatusOK || !verdict.Approved {
		if verdict.LockedMS > 0 {
			lockedUntil.Store(int64(now() + time.Duration(verdict.LockedMS)*time.Millisecond))
		}
		return errors.New("it was not approved, with status " + response.Status)
	}
	return nil
}
