//go:build afterfunc

// This tag adds a timer for each request, as a real checkout has. It is off so that benchmarks compare with earlier ones.
// Turn it on to see what that costs: an on-sale lost nothing. See journal/decisions/scheduler.md in forktree's source.

package main

import (
	"net/http"
	"sync/atomic"
	"time"
)

var seatsOnHold atomic.Int64

func init() { extras = append(extras, holdSeats) }

func holdSeats(_ *shop, _ *http.Request, o *order) error {
	seats := int64(o.Quantity)
	seatsOnHold.Add(seats)
	time.AfterFunc(time.Second, func() { seatsOnHold.Add(-seats) })
	return nil
}
