package process

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/sys/poll"
)

// This file finds how many requests a server can overlap. It times no sample, since a sample seldom waits as a buyer's
// request does, and times vary on busy cores. It begins requests and leaves them unfinished, and sees whether the server still
// answers another. See journal/decisions/default-concurrency.md.

const (
	// A server has no worker left if it leaves a request unanswered while it has nothing to run, for stalledAfter and
	// twice the time that an answer took alone. One that never rests is given restlessLimit beyond that.
	stalledAfter, restlessLimit = 250 * time.Millisecond, 5 * time.Second
	// takeUpLimit is how long a server that does not rest is given to take up a request that has been begun.
	takeUpLimit = 200 * time.Millisecond
	// maxReadyAnswer is in bytes. No more of one is read.
	maxReadyAnswer = 1 << 20
)

// findLanes returns the manifest's, unless that leaves them to the deploy.
func (in *instance) findLanes() int {
	most := in.fn.Lanes()
	if in.fn.Concurrency != manifest.AutoConcurrency || in.fn.SpeaksH2C() { // whose servers all overlap their streams
		return most
	}
	if in.readsOneRequest() { // php -S reads any number, and then runs one in each process
		return min(len(in.listeners().onPort), most)
	}
	began := time.Now()
	in.askReady()
	patience := stalledAfter + 2*time.Since(began)
	var asking sync.WaitGroup
	defer asking.Wait() // the last is answered once the others are finished
	for lanes := 1; lanes < most; lanes++ {
		begun, err := in.beginRequest()
		if err != nil {
			return lanes
		}
		defer begun.finish(patience + restlessLimit)
		in.awaitIdleThreads(takeUpLimit)
		answered := make(chan bool, 1)
		asking.Go(func() {
			ok, _ := in.probe(in.fn.ReadyRequest(), time.Now().Add(2*(patience+restlessLimit)))
			answered <- ok
		})
		if !in.awaitUnlessStalled(answered, patience) || poll.Closed(begun.ended) { // a request that it has not waited for shows nothing
			return lanes
		}
	}
	return most
}

// awaitUnlessStalled counts looks and not time, since the node too may wait for a core.
func (in *instance) awaitUnlessStalled(answered <-chan bool, patience time.Duration) bool {
	for waited, rested := time.Duration(0), time.Duration(0); rested < patience && waited < patience+restlessLimit; waited += readyPeriod {
		select {
		case ok := <-answered:
			return ok
		case <-time.After(readyPeriod):
		}
		rested += readyPeriod
		if busy, _ := in.cell.Activity(); busy || in.calls.Busy() {
			rested = 0
		}
	}
	return false
}

// A begunRequest is one at the ready path that lacks the last line of its head.
type begunRequest struct {
	conn  io.WriteCloser
	ended <-chan struct{} // closed once the server has answered, or has hung up
}

func (in *instance) beginRequest() (begunRequest, error) {
	conn, err := in.cell.Dial(in.fn.Port, time.Now().Add(acceptLimit))
	if err != nil {
		return begunRequest{}, err
	}
	// After an error the read fails too.
	_, _ = fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: %s\r\nConnection: close\r\n", in.fn.ReadyPath(), in.fn.ProbeHost())
	return begunRequest{conn, inBackground(func() {
		if answer, err := http.ReadResponse(bufio.NewReader(io.LimitReader(conn, maxReadyAnswer)), nil); err == nil {
			_, _ = io.Copy(io.Discard, answer.Body)
			answer.Body.Close()
		}
	})}, nil
}

// finish leaves the server with an ordinary request, and nothing to log.
func (r begunRequest) finish(limit time.Duration) {
	_, _ = io.WriteString(r.conn, "\r\n")
	endsWithin(r.ended, limit)
	r.conn.Close()
}
