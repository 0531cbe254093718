//go:build !wasip1

package sdk

import "net/http"

func newTransport() http.RoundTripper { return http.DefaultTransport }
