//go:build !wasip1

package sdk

import "time"

func block(d time.Duration) { time.Sleep(d) }
