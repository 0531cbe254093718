package dispatch

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/telemetry/event"
	"github.com/forktree/forktree/internal/telemetry/scrape"
)

const (
	// scrapeLaneTime is how long a server's scrape has its lane, before the server is asked whether it can serve beside it.
	scrapeLaneTime = 20 * time.Millisecond
	// baselinePause is how long clones start with no baseline, after one has waited for it in vain.
	baselinePause = time.Minute
)

var errStillScraping = errors.New("it has not answered the scrape before this one")

// ownMetrics are how an instance's own metrics are read.
type ownMetrics struct {
	scrape.Target
	request  []byte
	deadline time.Duration
	open     atomic.Bool
}

func (p *Pool) newOwnMetrics(in *instance, fn manifest.Function, revision int64) *ownMetrics {
	if fn.Metrics == "" {
		return nil
	}
	m := &ownMetrics{request: fn.MetricsRequest(), deadline: fn.Deadline}
	m.Function, m.Revision, m.Instance = p.function, revision, in.ID
	m.Fetch = func(ctx context.Context) ([]byte, error) { return p.scrape(ctx, in) }
	return m
}

// ScrapeTargets returns the instances in service that have metrics of their own.
func (p *Pool) ScrapeTargets() (targets []*scrape.Target) {
	for _, in := range p.inService(func(in *instance) bool { return in.metrics != nil }) {
		targets = append(targets, &in.metrics.Target)
	}
	return targets
}

// readBaseline notes what a new clone has inherited, before it has had any request.
func (p *Pool) readBaseline(in *instance) {
	if in.metrics == nil {
		return
	}
	p.mu.Lock()
	replica, paused := in.Mode == event.ModeCold, time.Now().Before(p.baselineAt)
	p.mu.Unlock()
	if replica {
		return
	}
	var text []byte
	if !paused {
		deadline := time.Now().Add(in.metrics.deadline)
		response, err := in.askForMetrics(deadline)
		if text, err = metricsIn(response, err); err != nil && time.Now().After(deadline) {
			p.mu.Lock()
			p.baselineAt = time.Now().Add(baselinePause)
			p.mu.Unlock()
		}
	}
	in.metrics.Inherited(text)
}

// scrape returns when ctx ends, which needs a deadline, even if the instance is still at work.
func (p *Pool) scrape(ctx context.Context, in *instance) ([]byte, error) {
	if in.metrics.open.Swap(true) {
		return nil, errStillScraping
	}
	if err := p.claim(ctx, in); err != nil {
		in.metrics.open.Store(false)
		if err == ErrNoInstance {
			err = scrape.ErrGone
		}
		return nil, err
	}
	var response []byte
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer in.metrics.open.Store(false)
		deadline, _ := ctx.Deadline()
		response, err = p.scrapeInLane(in, deadline)
	}()
	select {
	case <-done:
		return metricsIn(response, err)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// scrapeInLane frees the lane as soon as the instance has shown that it can take a request in it.
func (p *Pool) scrapeInLane(in *instance, deadline time.Time) ([]byte, error) {
	prober, isServer := in.process.(runtime.Prober)
	if !isServer {
		response, err := in.askForMetrics(deadline)
		p.endDirect(in, err)
		return response, err
	}
	var freed sync.Once
	probe := time.AfterFunc(scrapeLaneTime, func() {
		var err error
		if _, answered := prober.Probe(deadline.Add(in.limits.timeout)); !answered {
			err = errors.New("it has answered nothing since it was asked for its metrics")
		}
		freed.Do(func() { p.endDirect(in, err) })
	})
	response, err := in.askForMetrics(deadline)
	if probe.Stop() || err == nil {
		freed.Do(func() { p.endDirect(in, nil) })
	}
	return response, err
}

func (in *instance) askForMetrics(deadline time.Time) ([]byte, error) {
	if server, ok := in.process.(runtime.Scraper); ok {
		return server.Scrape(in.metrics.request, scrape.MaxBytes, deadline)
	}
	// A Go function has no way round its lanes, so its handler is told to give up while a request behind it can still be in time.
	ctx, cancel := context.WithTimeout(context.Background(), min(in.metrics.deadline/4, time.Until(deadline)))
	defer cancel()
	return in.process.Invoke(ctx, nil, in.metrics.request)
}

func metricsIn(response []byte, err error) ([]byte, error) {
	if errors.Is(err, runtime.ErrTimeout) {
		return nil, context.DeadlineExceeded
	} else if err != nil {
		return nil, err
	}
	answer, err := abi.ParseResponse(response)
	if err == nil && answer.Status != http.StatusOK {
		return nil, fmt.Errorf("it answered with status %d", answer.Status)
	}
	return answer.Body, err
}
