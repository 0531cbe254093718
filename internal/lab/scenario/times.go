package scenario

import (
	"math"
	"time"
)

// ServiceTime is one request's, given a draw from the standard normal.
func (f *Function) ServiceTime(normal float64) time.Duration {
	return logNormal(f.Service, f.ServiceP99, normal)
}

// PaymentTime is how long the provider takes over one charge, given such a draw.
func (f *Function) PaymentTime(normal float64) time.Duration {
	return logNormal(f.Payment, 2*f.Payment, normal)
}

// logNormal is always the mean, unless the 99th percentile is above that.
func logNormal(mean, p99 time.Duration, normal float64) time.Duration {
	if p99 <= mean {
		return mean
	}
	const z99 = 2.3263
	sigma := z99 - math.Sqrt(max(0, z99*z99-2*math.Log(float64(p99)/float64(mean))))
	return time.Duration(float64(mean) * math.Exp(sigma*normal-sigma*sigma/2))
}
