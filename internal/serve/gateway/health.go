package gateway

import (
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/plan/weight"
)

const (
	livePath  = "/healthz" // the process answers
	readyPath = "/readyz"  // and wants requests

	// WeightHeader has the node's weight, in the answers to both.
	WeightHeader = "Forktree-Weight"

	// balancerMemory is longer than any sensible gap between health checks.
	balancerMemory = time.Minute
)

// SetDraining fails the readiness check, and makes each answer the last on its
// connection. Requests that still come are served as ever. Clients' streams are aborted after their stream_grace.
func (g *Gateway) SetDraining(draining bool) {
	g.draining.Store(draining)
	g.streams.setDraining(draining)
}

// CutStreams aborts the streams that have outlasted a stopping node's drain.
func (g *Gateway) CutStreams() {
	g.streams.endWhere(func(s *openStream) bool { return !s.ofInstance && time.Since(s.began) >= lastingStream })
}

// GiveUp is for a node that is about to exit. No request is tried from now on, so one
// whose try fails is answered with the error. Streams are aborted.
func (g *Gateway) GiveUp() {
	g.givenUp.Store(true)
	g.streams.endWhere(func(*openStream) bool { return true })
}

// SetCutOff fails the readiness check of a node that could answer no request.
func (g *Gateway) SetCutOff(cutOff bool) { g.cutOff.Store(cutOff) }

// SetCutOff fails the readiness checks that name the function.
func (f *Function) SetCutOff(cutOff bool) { f.cutOff.Store(cutOff) }

// SetWeight changes what balancers are told; see package weight.
func (g *Gateway) SetWeight(to int) { g.shed.Store(int64(weight.Full - to)) }

// Weight is full until it is set.
func (g *Gateway) Weight() int { return weight.Full - int(g.shed.Load()) }

// Requested reports whether a client or another site has just sent the function a request.
func (f *Function) Requested() bool {
	at := time.Duration(f.lastAt.Load())
	return at > 0 && f.gateway.now()-at < quietSpell
}

// unreadyFor answers a readiness check, which is about the functions that its query names, or else about any.
func (g *Gateway) unreadyFor(uri string) *problem {
	_, rawQuery, _ := strings.Cut(uri, "?")
	query, _ := url.ParseQuery(rawQuery) // what can be read of it
	for _, name := range query["function"] {
		if f := g.directory.Load().functions[name]; f == nil || f.spec.Load().Private {
			return unknownFunction
		} else if f.cutOff.Load() {
			return cutOff
		}
	}
	if g.cutOff.Load() {
		return cutOff
	}
	return nil
}

// Balanced reports whether anything has checked readiness lately.
func (g *Gateway) Balanced() bool {
	at := time.Duration(g.checkedAt.Load())
	return at > 0 && g.now()-at < balancerMemory
}

func isHealthCheck(uri string) bool {
	path, _, _ := strings.Cut(uri, "?")
	return path == livePath || path == readyPath
}

func (g *Gateway) answerHealthCheck(x *Exchange, uri string, id abi.Field) {
	response := abi.Response{Status: http.StatusOK, Body: []byte("ok\n")}
	if strings.HasPrefix(uri, readyPath) {
		g.checkedAt.Store(int64(g.now()))
		if g.draining.Load() {
			draining.write(x, id)
			return
		}
		if trouble := g.unreadyFor(uri); trouble != nil {
			trouble.write(x, id)
			return
		}
	}
	x.answer(response, id, abi.Field{Name: WeightHeader, Value: strconv.Itoa(g.Weight())})
}
