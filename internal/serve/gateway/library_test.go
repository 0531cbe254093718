package gateway

import (
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strconv"
	"syscall"
	"testing"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// BenchmarkAgainstNetHTTP reports a server's processor time for a small request from h2load, which it encodes and answers.
//
//	go test ./internal/serve/gateway -run - -bench NetHTTP -benchtime 1x -cpu 1,4
func BenchmarkAgainstNetHTTP(b *testing.B) {
	body, spec := make([]byte, 500), bodiesUpTo(1<<20)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		b.Fatal(err)
	}
	own, err := NewServer(listener, func(x *Exchange) {
		x.encode(x.uri, x.host, sender{address: x.peer}, testID, spec)
		x.answer(abi.Response{Status: http.StatusOK, Header: []abi.Field{{Name: "Content-Type", Value: "text/plain"}}, Body: body}, testID)
	}, newBudget(DefaultMemory), slog.New(slog.DiscardHandler))
	if err != nil {
		b.Fatal(err)
	}
	own.Serve()
	defer own.Close()
	library := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		sent, _ := io.ReadAll(r.Body)
		abi.AppendRequest(make([]byte, 0, 512), r.Method, r.RequestURI, r.Host, r.Header, sent)
		w.Header().Set("Content-Type", "text/plain")
		w.Header().Set(testID.Name, testID.Value)
		_, _ = w.Write(body)
	}))
	defer library.Close()

	spent := func() int64 {
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
		return usage.Utime.Nano() + usage.Stime.Nano()
	}
	measure := func(name string, requests int, args ...string) {
		b.Run(name, func(b *testing.B) {
			before := spent()
			if out, err := exec.Command(testenv.Tool(b, "h2load"), append(args, "-n", strconv.Itoa(requests))...).CombinedOutput(); err != nil {
				b.Fatalf("%v: %s", err, out)
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(spent()-before)/1e3/float64(requests), "cpu-µs/request")
		})
	}
	url := "http://" + listener.Addr().String()
	for _, server := range [][]string{{"own", "--h1", url}, {"net-http", "--h1", library.URL}, {"own-in-http2", url}} {
		measure("paced/"+server[0], 1000, append(server[1:], "-c1", "--rps=1000")...)
		measure("saturated/"+server[0], 40_000, append(server[1:], "-c8")...)
	}
}
