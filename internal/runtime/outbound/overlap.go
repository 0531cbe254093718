package outbound

import (
	"cmp"
	"net/url"
)

// Overlap reports whether some "host:port" is covered by both of two entries that are spelt as in allow_hosts.
func Overlap(a, b string) bool { return coversPartOf(a, b) || coversPartOf(b, a) }

func coversPartOf(wider, narrower string) bool {
	address := url.URL{Host: narrower}
	for _, usualPort := range usualPorts {
		if target, ok := canonical(address.Hostname(), cmp.Or(address.Port(), usualPort)); ok && Lists([]string{wider}, target) {
			return true
		}
	}
	return false
}
