package sdk

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"hash/maphash"
	"log"
	"runtime/debug"

	"github.com/forktree/forktree/sdk/internal/goruntime"
	"github.com/forktree/forktree/sdk/internal/host"
)

// A cache may answer from what it has while a goroutine reloads it. On a server that is a
// moment old. In a new life it is the deploy's, and no timer gives the catch-up a reason to
// reload. So a request that overtakes such a reload waits for it, and if the data has
// changed it fails, or is run again if the manifest allows that.

// startUpReads is what was read before the snapshot, for as long as this life has not read it again.
type startUpReads struct {
	results map[uint64]map[uint64]startUpRead // by hashes of its subject and its arguments
	count   int
	sealed  bool // the init functions are over

	open   int           // calls that are, or may be, for reloads in goroutines other than the handler's
	ended  chan struct{} // closed and replaced when one of them ends
	news   int           // how many reloads failed or brought other data
	from   string        // where the last of those went
	failed bool          // one has, so the life is ending
}

type startUpRead struct {
	digest   uint64 // of its result
	isToken  bool   // it is waited for, since a reload may follow it, but is never out of date
	bySample bool   // it may be a sale, if a handler makes it
}

var startUp = startUpReads{results: map[uint64]map[uint64]startUpRead{}, ended: make(chan struct{})}

func init() { host.Watch, host.Expect = startUp.watch, startUp.expect }

func (s *startUpReads) watch(read host.Read) host.Watcher {
	subject, isClone := maphash.String(callSeed, read.Subject), function.identity != ""
	inHandler := goruntime.GoroutineID() == requests.goroutine
	// What the sample waits for may fill a cache. What it leaves to a goroutine is more likely a report.
	isNew := !isClone && (!s.sealed || inHandler)
	goruntime.Pin()
	known := s.results[subject] != nil
	goruntime.Unpin()
	if !known && !isNew || !isClone && host.MayBeStale(read.From) {
		return host.Watcher{}
	}
	arguments := maphash.Bytes(callSeed, read.Arguments())
	goruntime.Pin()
	defer goruntime.Unpin()
	before, known := s.results[subject][arguments]
	switch {
	case !known && !isNew:
		return host.Watcher{}
	case !isClone:
		return host.Watcher{Done: func(r host.Result) { s.remember(subject, arguments, r) }}
	}
	// A loop that reads with no request too has been caught up with.
	isReload := !inHandler && !isRoutine(reader()) && (read.Gets || !isRoutine(origin()))
	isLate := requests.data == nil || requests.data.wrote // no request will wait for it
	return host.Watcher{IsReload: isReload, Harmless: isReload || !before.bySample, Done: func(r host.Result) {
		goruntime.Pin()
		defer goruntime.Unpin()
		if r.Outcome != host.Failed {
			if delete(s.results[subject], arguments); len(s.results[subject]) == 0 {
				delete(s.results, subject)
			}
		}
		if !isReload || before.isToken {
			return
		}
		garbage.keepsWork = true // a rebirth would bring the old data back
		if isLate && r.Outcome == host.Data && r.Digest != before.digest {
			go log.Printf("forktree: a goroutine has reloaded from %s, so earlier answers of this life may have used data from the time of the deploy; reload it in sdk.AfterClone too", read.From)
		}
		if r.Outcome != host.Unchanged && (r.Outcome != host.Data || r.Digest != before.digest) {
			s.news, s.from = s.news+1, read.From
		}
		if r.Outcome == host.Failed { // the cache may not try again for long, and the next life will
			s.failed = true
			host.Retire()
		}
	}}
}

func (s *startUpReads) remember(subject, arguments uint64, r host.Result) {
	const mostKept = 4096
	goruntime.Pin()
	defer goruntime.Unpin()
	before, known := s.results[subject][arguments]
	if r.Outcome != host.Data && r.Outcome != host.Token || !known && s.count == mostKept {
		return
	} else if !known {
		s.count++
	}
	if s.results[subject] == nil {
		s.results[subject] = map[uint64]startUpRead{}
	}
	s.results[subject][arguments] = startUpRead{r.Digest, r.Outcome == host.Token, s.sealed && (!known || before.bySample)}
}

func (s *startUpReads) expect() (answered func()) {
	goruntime.Pin()
	defer goruntime.Unpin()
	s.open++
	return s.end
}

func (s *startUpReads) end() {
	goruntime.Pin()
	defer goruntime.Unpin()
	s.open--
	close(s.ended)
	s.ended = make(chan struct{})
}

func (s *startUpReads) remain() bool { return len(s.results) > 0 && function.identity != "" }

// await returns when no reload is open, nor about to be. ended is from before the caller's last Yield.
func (s *startUpReads) await(ctx context.Context, ended chan struct{}) {
	for ctx.Err() == nil && (s.open > 0 || s.ended != ended) {
		select {
		case <-ended:
			ended = s.ended
			host.Yield() // the reload takes its answer, and may make another call
		case <-ctx.Done():
		}
	}
}

func (s *startUpReads) staleError() error {
	return fmt.Errorf("the request was failed, since it may have used data from the time of the deploy: a goroutine had not yet reloaded that from %s; "+
		"reload it in sdk.AfterClone too, or with a ticker, or say `idempotent: true` if requests may be run twice; "+
		"if the program keeps nothing from there that must be new, list it under stale_hosts", cmp.Or(s.from, "its host"))
}

// A freshness is what is known of the data that one request has used.
type freshness struct {
	ctx      context.Context
	earlier  uint64 // no goroutine up to this one is the request's
	descent  uint64 // of the request's goroutines
	isSample func() bool
	wrote    bool
	stale    error
}

func (f *freshness) isParentOf(descent uint64) bool { return descent != 0 && descent == f.descent }

// watchData needs a caller that is pinned. It returns nil if the life has none of the snapshot's reads left.
func watchData(ctx context.Context, request []byte) *freshness {
	if !startUp.remain() {
		return nil
	}
	f := &freshness{ctx: ctx, isSample: func() bool { return isSample(request) }}
	if startUp.failed && !f.isSample() {
		f.stale = startUp.staleError()
	}
	go func() { f.earlier = goruntime.GoroutineID() }() // ids count up
	return f
}

// handleFreshly leaves the answer in s.buffer, or nothing if it may have been made of the deploy's data.
func (s *server) handleFreshly(request []byte) {
	const mostRuns = 4 // each may find one more cache
	for run := 1; ; run++ {
		if f := s.data; f != nil {
			*goruntime.Descent()++
			f.descent = *goruntime.Descent()
		}
		s.buffer = handle(s.ctx, s.cancel, function.handler, request, s.buffer[:0])
		err := s.checkData(false)
		if err == nil {
			return
		}
		if run == mostRuns || startUp.failed || s.ctx.Err() != nil || !host.Idempotent() {
			log.Print("forktree: ", err)
			s.buffer = s.buffer[:0]
			return
		}
		goruntime.Pin()
		s.data = watchData(s.ctx, request)
		goruntime.Unpin()
	}
}

// checkData comes before each call, and before the answer. A request is checked until it has
// written something, so that it is never failed halfway through. The reads of its
// goroutines pass, since they may well run beside one that the request will wait for.
func (s *server) checkData(writes bool) error {
	f, inHandler := s.data, goruntime.GoroutineID() == s.goroutine
	if f == nil || f.wrote || !inHandler && !writes {
		return nil
	}
	if inHandler && f.stale != nil {
		return f.stale
	}
	news, ended := startUp.news, startUp.ended
	host.Yield() // a goroutine that the handler has started gets as far as its call
	if !inHandler && (s.data != f || goruntime.GoroutineID() <= f.earlier || !f.isParentOf(*goruntime.Descent()) && creator() != s.goroutine) {
		return nil // it does another's work
	}
	startUp.await(f.ctx, ended)
	cutShort := f.ctx.Err() != nil && startUp.open > 0                      // by a hang-up or the timeout, which a handler may ignore
	if (cutShort || startUp.news != news) && s.data == f && !f.isSample() { // no client sees a sample's answer
		f.stale = startUp.staleError()
	}
	// A write from further down is more likely a report than the request's own, and must not end its checks.
	f.wrote = f.wrote || writes && f.stale == nil && (inHandler || creator() == s.goroutine)
	return f.stale
}

// creator returns the goroutine that started the caller's, or 0.
func creator() (goroutine uint64) {
	_, rest, _ := bytes.Cut(debug.Stack(), []byte(" in goroutine "))
	_, _ = fmt.Sscan(string(rest), &goroutine)
	return goroutine
}
