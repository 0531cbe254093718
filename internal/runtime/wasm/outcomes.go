package wasm

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/pgpool"
	"github.com/forktree/forktree/internal/runtime/wasm/wire"
)

// maxFailures bounds those that can still be made good. One more is final.
const maxFailures = 1024

// outcomes holds the calls that failed while a life caught up. Only the success
// of the same call makes one good.
type outcomes struct {
	statements pgpool.Statements
	failures   []failedCall // oldest first
}

type failedCall struct {
	call digest // zero if nothing can make it good
	err  error
}

type digest = [sha256.Size]byte

// noteFailures starts to keep what failedCall reports. A guest with no scheduler
// has no timers to catch up with.
func (l *life) noteFailures() {
	if l.in.state.Schedules {
		l.outcomes = &outcomes{}
	}
}

func (l *life) noteOutcome(kind wire.Kind, payload, answer []byte, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	o := l.outcomes
	if o == nil {
		return
	}
	switch to := describe(kind, payload).To; {
	case kind == wire.HTTP:
		o.noteHTTP(to, payload, answer, err)
	case err != nil:
		o.note(to, digest{}, err)
	case kind == wire.Database:
		o.statements.Follow(payload, answer, func(statement digest, err error) { o.note(to, statement, err) })
	}
}

// noteHTTP lets a call whose credentials were refused be repeated with other headers.
func (o *outcomes) noteHTTP(to string, payload, answer []byte, err error) {
	request, _ := abi.ParseRequest(payload) // one that is malformed has failed
	response, _ := abi.ParseResponse(answer)
	if err == nil && abi.IsFailure(response.Status) {
		err = fmt.Errorf("status %d", response.Status)
	}
	digestWith := func(header []abi.Field) digest {
		return sha256.Sum256(fmt.Appendf(nil, "%q %q %q %q %x", request.Method, request.URI, request.Host, header, sha256.Sum256(request.Body)))
	}
	if err == nil || response.Status == http.StatusUnauthorized || response.Status == http.StatusForbidden {
		if o.note(to, digestWith(nil), err); err != nil {
			return
		}
	}
	header := slices.DeleteFunc(request.Header, func(f abi.Field) bool { return differsBetweenTries(f.Name) })
	slices.SortStableFunc(header, func(a, b abi.Field) int { return strings.Compare(a.Name, b.Name) })
	o.note(to, digestWith(header), err)
}

// differsBetweenTries knows the headers that trace, count or date a call, and ask for nothing.
func differsBetweenTries(name string) bool {
	name = strings.ToLower(name)
	return name == "date" || name == "amz-sdk-request" || slices.ContainsFunc([]string{"trace", "b3", "request-id", "correlation", "retry", "attempt"},
		func(part string) bool { return strings.Contains(name, part) })
}

func (o *outcomes) note(to string, call digest, err error) {
	if call != (digest{}) {
		o.failures = slices.DeleteFunc(o.failures, func(f failedCall) bool { return f.call == call })
	}
	if err == nil {
		return
	}
	if len(o.failures) >= maxFailures {
		o.failures, call = o.failures[:maxFailures-1], digest{}
	}
	o.failures = append(o.failures, failedCall{call, fmt.Errorf("%s: %w", to, err)})
}

// failedCall ends the catching up, and returns a failure that no later call made good.
func (l *life) failedCall() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	o := l.outcomes
	if l.outcomes = nil; o == nil || len(o.failures) == 0 {
		return nil
	}
	return o.failures[0].err
}
