package runtime

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/reads"
)

// A lateLoader's replica is ready at once, and its load ends a second later. Then a buyer's call is refused.
type lateLoader struct {
	Runtime
	outcome reads.Outcome
}

type idleReplica struct{ Instance }

func (idleReplica) Gone() <-chan struct{} { return nil }

func (l lateLoader) Start(ctx context.Context, _ CloneSpec) (Instance, error) {
	time.AfterFunc(time.Second+time.Millisecond, func() {
		reads.From(ctx).Note("prices:80", l.outcome)
		reads.From(ctx).Note("prices:80", reads.OfStatus(http.StatusTooManyRequests))
	})
	return idleReplica{}, nil
}

func TestLoadThatEndsAfterItsServerIsReadyIsJudgedToo(t *testing.T) {
	for _, outcome := range []reads.Outcome{reads.Answered, reads.Unreached} {
		synctest.Test(t, func(t *testing.T) {
			verdict := make(chan string)
			spec := CloneSpec{Function: manifest.New("shop"), Judged: func(lacks string) { verdict <- lacks }}
			spec.Function.Start.Reads = map[string]manifest.HostReads{"prices:80": {Answered: true}}
			if _, err := startJudged(t.Context(), lateLoader{outcome: outcome}, spec); err != nil {
				t.Fatal(err)
			}
			if lacks := <-verdict; (lacks != "") != outcome.Failed() {
				t.Errorf("after %v the verdict is %q", outcome, lacks)
			}
		})
	}
}
