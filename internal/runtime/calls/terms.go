package calls

import (
	"context"
	"strconv"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/plan/chain"
)

// The gateway writes these on every call, for the function that is called and for the node that runs it.
// It drops them from whatever a client or a function sends.
const (
	CallerHeader   = "Forktree-Caller"
	DepthHeader    = "Forktree-Call-Depth"
	PriorityHeader = "Forktree-Priority"
	TimeLeftHeader = "Forktree-Time-Left-Ms"
)

// The gateway writes these on any request.
const (
	RequestIDHeader = "Forktree-Request-Id"
	ClientKeyHeader = "Forktree-Client-Key"
)

// AddTerms writes a call's terms into its request.
func AddTerms(request *abi.Builder, caller string, t chain.Terms) {
	var digits [20]byte
	request.AddField([]byte(CallerHeader), []byte(caller))
	request.AddField([]byte(DepthHeader), strconv.AppendInt(digits[:0], int64(t.Depth), 10))
	request.AddField([]byte(PriorityHeader), strconv.AppendInt(digits[:0], int64(t.Priority), 10))
	request.AddField([]byte(TimeLeftHeader), strconv.AppendInt(digits[:0], t.Left.Milliseconds(), 10))
}

// ReadTerms is the reverse, and reports false for a client's request.
func ReadTerms(request []byte) (t chain.Terms, isCall bool) {
	if abi.RequestField(request, []byte(CallerHeader)) == nil {
		return t, false
	}
	number := func(name string) int {
		n, _ := strconv.Atoi(string(abi.RequestField(request, []byte(name)))) // a gateway wrote it
		return n
	}
	left := time.Duration(number(TimeLeftHeader)) * time.Millisecond
	return chain.Terms{Priority: number(PriorityHeader), Depth: number(DepthHeader), Left: left}, true
}

type termsKey struct{}

// timedTerms are terms as they were at some moment.
type timedTerms struct {
	chain.Terms
	at time.Time
}

func (t timedTerms) asOf(now time.Time) chain.Terms {
	t.Left -= now.Sub(t.at)
	return t.Terms
}

// WithTerms marks a request's context as a call's.
func WithTerms(ctx context.Context, t chain.Terms) context.Context {
	return context.WithValue(ctx, termsKey{}, timedTerms{t, time.Now()})
}

// TermsOf returns a call's terms as they are now, and false for any other request.
func TermsOf(ctx context.Context) (_ chain.Terms, isCall bool) {
	t, isCall := ctx.Value(termsKey{}).(timedTerms)
	if !isCall {
		return chain.Terms{}, false
	}
	return t.asOf(time.Now()), true
}
