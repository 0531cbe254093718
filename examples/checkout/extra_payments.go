//go:build payments && !orders

// This tag adds the call to a payment provider. It is off because an HTTP client makes the image larger, and benchmarks
// must compare with earlier ones. A scenario with payment_ms turns it on. See journal/decisions/payments-and-reprices.md
// in forktree's source.

package main

func init() { extras = append(extras, pay) }
