package mesh

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"syscall"
	"testing"
	"time"
)

// BenchmarkAgainstHTTP2 reports the processor time of both ends for a call of 1 KiB each way, on one connection without TLS.
func BenchmarkAgainstHTTP2(b *testing.B) {
	payload := make([]byte, 1<<10)
	own := New(Config{Note: func(string, []byte) {}, Exchange: whole(func(_ context.Context, _ string, payload []byte) []byte { return payload })})
	defer own.Close()
	m := connect(b, func(conn net.Conn) { own.Accept(conn, "caller") })

	library := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body := make([]byte, r.ContentLength)
		_, _ = io.ReadFull(r.Body, body)
		_, _ = w.Write(body)
	}))
	library.Config.Protocols = new(http.Protocols)
	library.Config.Protocols.SetUnencryptedHTTP2(true)
	library.Start()
	defer library.Close()
	transport := &http.Transport{Protocols: library.Config.Protocols, MaxConnsPerHost: 1}
	defer transport.CloseIdleConnections()

	for _, callers := range []int{1, 64} {
		compare(b, "mesh", callers, func() error {
			_, err := m.Call(b.Context(), "peer", time.Minute, payload)
			return err
		})
		compare(b, "http2", callers, func() error {
			request, _ := http.NewRequestWithContext(b.Context(), http.MethodPost, library.URL, bytes.NewReader(payload))
			response, err := transport.RoundTrip(request)
			if err == nil {
				defer response.Body.Close()
				_, err = io.ReadFull(response.Body, make([]byte, len(payload)))
			}
			return err
		})
	}
}

func compare(b *testing.B, name string, callers int, call func() error) {
	spent := func() int64 {
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
		return usage.Utime.Nano() + usage.Stime.Nano()
	}
	b.Run(fmt.Sprintf("%d callers/%s", callers, name), func(b *testing.B) {
		var all sync.WaitGroup
		before := spent()
		for range callers {
			all.Go(func() {
				for range b.N / callers {
					if err := call(); err != nil {
						b.Error(err)
						return
					}
				}
			})
		}
		all.Wait()
		b.ReportMetric(float64(spent()-before)/1e3/float64(b.N), "cpu-µs/op")
	})
}
