package faults_test

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/testkit/clustertest"
)

// A pace is a clock that runs as fast as the machine does. It moves on by one
// service time with each answer of an instance that is always busy, and never overloaded.
type pace struct {
	service time.Duration
	answers []time.Time
}

func askPace(t *testing.T, url string) {
	response, err := http.Post(url, "application/json", strings.NewReader(`{"key": 42, "quantity": 2}`))
	if err != nil {
		t.Error(err)
		return
	}
	defer response.Body.Close()
	if body, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusOK {
		t.Errorf("the function that keeps the pace answered %s: %s", response.Status, body)
	}
}

// requireFullPace fails if the platform delays every request, which a pace would take
// for a slow machine. A busy machine still lets one request through at full speed.
func requireFullPace(t *testing.T, url string, service time.Duration) {
	clustertest.Eventually(t, func() error {
		began := time.Now()
		askPace(t, url)
		if took := time.Since(began); took > service*10/9 {
			return fmt.Errorf("a lone request took %v, which is under 90%% of full speed", took)
		}
		return nil
	})
}

// keepPace is for a function with one instance. It returns after the first
// answer, and stop returns after one more.
func keepPace(t *testing.T, url string, service time.Duration) (stop func() pace) {
	p := pace{service: service}
	var mu sync.Mutex
	var stopped atomic.Bool
	ask := func() {
		askPace(t, url)
		mu.Lock()
		defer mu.Unlock()
		p.answers = append(p.answers, time.Now())
	}
	ask()
	var clients sync.WaitGroup
	for range 3 { // so that the next request is always waiting
		clients.Go(func() {
			for !stopped.Load() && !t.Failed() {
				ask()
			}
		})
	}
	stop = sync.OnceValue(func() pace {
		stopped.Store(true)
		clients.Wait()
		ask()
		return p
	})
	t.Cleanup(func() { stop() })
	return stop
}

// between returns the time from one moment to another, both of which lie between the first answer and the last.
func (p pace) between(from, to time.Time) time.Duration {
	reading := func(at time.Time) float64 {
		next, _ := slices.BinarySearchFunc(p.answers, at, time.Time.Compare)
		return float64(next) - float64(p.answers[next].Sub(at))/float64(p.answers[next].Sub(p.answers[next-1]))
	}
	return time.Duration((reading(to) - reading(from)) * float64(p.service))
}
