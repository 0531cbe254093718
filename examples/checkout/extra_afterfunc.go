//go:build afterfunc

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
