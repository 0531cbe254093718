package web

// These measure streams on real nodes:
//
//	go test ./test/web -run - -bench . -benchtime 1x

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/cli/local"
)

// BenchmarkFirstByte reports how much later than from the server itself the first byte of a body comes, at the median.
func BenchmarkFirstByte(b *testing.B) {
	s := openShop(b, 1)
	doors := []door{s.direct, s.local, s.hop}
	for _, c := range []struct{ name, host, path string }{
		{"whole", inHTTP1, "/get"}, {"events", inHTTP1, "/quiet"}, {"chunks", inHTTP1, "/quiet?type=text/plain"},
		{"small-and-slow", inHTTP1, "/drip?duration=20ms&numbytes=2&delay=0"},
		{"download", inHTTP1, "/zeros?n=3000000"}, {"events-h2c", inH2C, "/quiet"},
	} {
		for _, h2 := range []bool{false, true} {
			b.Run(fmt.Sprint(c.name, "/h2=", h2), func(b *testing.B) {
				const rounds = 41
				clients, times := map[door]*http.Client{}, map[door][]time.Duration{}
				for _, d := range doors {
					clients[d] = d.client(b, h2)
				}
				for range rounds {
					for _, d := range doors {
						fetch(b, clients[d], d.url(c.host)+"/get") // so that there is a connection
						began := time.Now()
						response, err := clients[d].Get(d.url(c.host) + c.path)
						must(b, err)
						_, err = io.ReadFull(response.Body, make([]byte, 1))
						must(b, err)
						times[d] = append(times[d], time.Since(began))
						response.Body.Close()
						time.Sleep(5 * time.Millisecond)
					}
				}
				median := func(d door) float64 { return float64(slices.Sorted(slices.Values(times[d]))[rounds/2].Microseconds()) }
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(median(s.direct), "direct-µs")
				b.ReportMetric(median(s.local)-median(s.direct), "local-µs-later")
				b.ReportMetric(median(s.hop)-median(s.direct), "hop-µs-later")
			})
		}
	}
}

func fetch(b *testing.B, client *http.Client, url string) (ok bool) {
	response, err := client.Get(url)
	if err != nil {
		b.Log(err)
		return false
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	return err == nil && response.StatusCode == http.StatusOK
}

func residentMB(b *testing.B, node *local.Node) float64 {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/statm", node.PID()))
	must(b, err)
	var size, resident float64
	_, err = fmt.Sscan(string(text), &size, &resident)
	must(b, err)
	return resident * float64(os.Getpagesize()) / 1e6
}

// settleTime lets the nodes collect what the deploys have left.
const settleTime = 4 * time.Second

// BenchmarkSlowDownload takes 1 GB across a hop at 100 MB a second, after a pause, and reports the most that each node grew by.
func BenchmarkSlowDownload(b *testing.B) {
	for _, h2 := range []bool{false, true} {
		b.Run(fmt.Sprint("h2=", h2), func(b *testing.B) {
			s := openShop(b, 1)
			time.Sleep(settleTime)
			entry, serving := []float64{residentMB(b, s.entry)}, []float64{residentMB(b, s.serving)}
			response, err := s.hop.client(b, h2).Get(s.hop.url(inHTTP1) + "/zeros?n=1000000000")
			must(b, err)
			defer response.Body.Close()
			time.Sleep(2 * time.Second)
			pace := time.Tick(10 * time.Millisecond)
			for range 1000 {
				<-pace
				_, err := io.CopyN(io.Discard, response.Body, 1e6)
				must(b, err)
				entry, serving = append(entry, residentMB(b, s.entry)), append(serving, residentMB(b, s.serving))
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(slices.Max(entry)-entry[0], "entry-MB")
			b.ReportMetric(slices.Max(serving)-serving[0], "serving-MB")
		})
	}
}

// BenchmarkIdleStreams opens 10,000 from one address, while that address also buys 200 times a second.
func BenchmarkIdleStreams(b *testing.B) {
	const streams, openers, deadline = 10_000, 8, 250 * time.Millisecond
	for _, c := range []struct {
		name, host string
		door       func(*shop) door
		h2, apart  bool // apart gives each stream its own connection
	}{
		{name: "hop", host: inHTTP1, door: func(s *shop) door { return s.hop }},
		{name: "local-h2", host: inHTTP1, door: func(s *shop) door { return s.local }, h2: true},
		{name: "local-h2c", host: inH2C, door: func(s *shop) door { return s.local }},
		{name: "hop-TLS", host: inHTTP1, door: func(s *shop) door { return s.secure }},
		{name: "hop-TLS-h2-apart", host: inHTTP1, door: func(s *shop) door { return s.secure }, h2: true, apart: true},
	} {
		b.Run(c.name, func(b *testing.B) {
			s := openShop(b, 4)
			d := c.door(s)
			if d.tls {
				s.entry = s.Nodes[2]
			}
			time.Sleep(settleTime)
			entry, serving := residentMB(b, s.entry), residentMB(b, s.serving)

			var opening, buying sync.WaitGroup
			var refused, offered, lost atomic.Int64
			var done atomic.Bool
			buying.Go(func() {
				buyer := d.client(b, true)
				for pace := time.Tick(5 * time.Millisecond); !done.Load(); <-pace {
					offered.Add(1)
					buying.Go(func() {
						if began := time.Now(); !fetch(b, buyer, d.url(c.host)+"/get") || time.Since(began) > deadline {
							lost.Add(1)
						}
					})
				}
			})
			for range openers {
				opening.Go(func() {
					client := d.client(b, c.h2)
					for range streams / openers {
						if c.apart {
							client = d.client(b, c.h2)
						}
						request, _ := http.NewRequestWithContext(b.Context(), http.MethodGet, d.url(c.host)+"/quiet", nil)
						request.Header.Set("Accept", "text/event-stream")
						if response, err := client.Do(request); err != nil || response.StatusCode != http.StatusOK {
							refused.Add(1)
						}
					}
				})
			}
			opening.Wait()
			time.Sleep(settleTime)
			done.Store(true)
			buying.Wait()
			b.ReportMetric(0, "ns/op")
			b.ReportMetric((residentMB(b, s.entry)-entry)*1000/streams, "entry-KB-each")
			b.ReportMetric((residentMB(b, s.serving)-serving)*1000/streams, "serving-KB-each")
			b.ReportMetric(float64(refused.Load()), "streams-refused")
			b.ReportMetric(float64(offered.Load()), "checkouts")
			b.ReportMetric(float64(lost.Load()), "checkouts-lost")
		})
	}
}
