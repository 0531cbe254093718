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
	CallerHeader    = "Forktree-Caller"
	DepthHeader     = "Forktree-Call-Depth"
	PriorityHeader  = "Forktree-Priority"
	TimeLeftHeader  = "Forktree-Time-Left-Ms"
	soonerHeader    = "Forktree-Needed-Sooner-Ms"
	startingHeader  = "Forktree-Caller-Starting"
	finishingHeader = "Forktree-Caller-Finishing"
)

// ClientKeyHeader says whose share a request counts against, if not that of its address.
const ClientKeyHeader = "Forktree-Client-Key"

// AddTerms writes a call's terms into its request.
func AddTerms(request *abi.Builder, caller string, t chain.Terms) {
	var digits [20]byte
	request.AddField([]byte(CallerHeader), []byte(caller))
	request.AddField([]byte(DepthHeader), strconv.AppendInt(digits[:0], int64(t.Depth), 10))
	request.AddField([]byte(PriorityHeader), strconv.AppendInt(digits[:0], int64(t.Priority), 10))
	request.AddField([]byte(TimeLeftHeader), strconv.AppendInt(digits[:0], t.Left.Milliseconds(), 10))
	if t.Sooner > 0 {
		request.AddField([]byte(soonerHeader), strconv.AppendInt(digits[:0], t.Sooner.Milliseconds(), 10))
	}
	if t.Starting {
		request.AddField([]byte(startingHeader), []byte("1"))
	}
	if t.Finishing {
		request.AddField([]byte(finishingHeader), []byte("1"))
	}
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
	return chain.Terms{
		Priority: number(PriorityHeader), Depth: number(DepthHeader),
		Left:      time.Duration(number(TimeLeftHeader)) * time.Millisecond,
		Sooner:    time.Duration(number(soonerHeader)) * time.Millisecond,
		Starting:  abi.RequestField(request, []byte(startingHeader)) != nil,
		Finishing: abi.RequestField(request, []byte(finishingHeader)) != nil,
	}, true
}

type termsKey struct{}

// timedTerms are terms as they were at some moment.
type timedTerms struct {
	chain.Terms
	at   time.Time
	rank chain.Rank
}

func (t timedTerms) asOf(now time.Time) chain.Terms {
	t.Left -= now.Sub(t.at)
	return t.Terms
}

// WithTerms marks a request's context as that of a call to a function of the given priority.
func WithTerms(ctx context.Context, t chain.Terms, priority int) context.Context {
	return context.WithValue(ctx, termsKey{}, timedTerms{t, time.Now(), t.RankAt(priority)})
}

// TermsOf returns what WithTerms was given, and the rank that follows. Both are zero for a client's request.
func TermsOf(ctx context.Context) (chain.Terms, chain.Rank) {
	t, _ := ctx.Value(termsKey{}).(timedTerms)
	return t.Terms, t.rank
}
