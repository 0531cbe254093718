package conformance

import (
	"compress/gzip"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/forktree/forktree/internal/testkit/clustertest"
)

// An upstream is all the services that one shop calls. It keeps each line of each
// body that it gets.
type upstream struct {
	*httptest.Server
	t       *testing.T
	price   atomic.Value
	gate    chan struct{}
	barrier sync.WaitGroup

	mu    sync.Mutex
	lines map[string][]string // by path
}

func newUpstream(t *testing.T) *upstream {
	u := &upstream{t: t, gate: make(chan struct{}), lines: map[string][]string{}}
	u.price.Store("100")
	u.Server = httptest.NewServer(u)
	t.Cleanup(u.Close)
	return u
}

func (u *upstream) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	u.mu.Lock()
	u.lines[r.URL.Path] = append(u.lines[r.URL.Path], strings.Split(string(body), "\n")...)
	u.mu.Unlock()
	switch r.URL.Path {
	case "/price":
		fmt.Fprint(w, u.price.Load())
	case "/stall":
		<-r.Context().Done()
	case "/gate":
		select {
		case <-u.gate:
		case <-r.Context().Done():
		}
	case "/barrier":
		u.barrier.Done()
		u.barrier.Wait()
		fmt.Fprint(w, "met")
	case "/echo":
		r.Header.Del("Referer")    // it has the port
		r.Header.Del("Connection") // the node's connections are its own matter
		w.Header()["Twice"] = []string{"a", "b"}
		fmt.Fprint(w, r.Method, " ", strings.Replace(r.Host, u.Listener.Addr().String(), "upstream", 1), " ", r.ContentLength, " ", r.Header, " ", string(body))
	case "/redirect":
		http.Redirect(w, r, "/echo", http.StatusTemporaryRedirect)
	case "/gzip":
		w.Header().Set("Content-Encoding", "gzip")
		packer := gzip.NewWriter(w)
		io.WriteString(packer, "packed")
		packer.Close()
	case "/cut":
		io.WriteString(w, "half")
		w.(http.Flusher).Flush()
		panic(http.ErrAbortHandler)
	}
}

// take waits for at least count lines to a path, and returns all that have come, sorted.
func (u *upstream) take(path string, count int) (lines []string) {
	u.t.Helper()
	clustertest.Eventually(u.t, func() error {
		u.mu.Lock()
		defer u.mu.Unlock()
		if lines = u.lines[path]; len(lines) < count {
			return fmt.Errorf("%s has had %d lines of %d: %q", path, len(lines), count, lines)
		}
		delete(u.lines, path)
		return nil
	})
	slices.Sort(lines)
	return lines
}
