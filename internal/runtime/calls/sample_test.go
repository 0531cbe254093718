package calls

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/plan/chain"
)

func TestSampleIsSentAgainOnlyWhileACalleeIsOutOfReach(t *testing.T) {
	const forGood = 1000
	for name, c := range map[string]struct {
		calls          []int // their statuses, in each try that fails
		answer, failed int   // the status of those tries, and their number
		tries, status  int
	}{
		"refused for a while":       {[]int{429}, 502, 6, 7, 200},
		"lost beside a usual error": {[]int{404, 502, 404}, 500, 1, 2, 200},
		"refused for good":          {[]int{429}, 502, forGood, 20, 502},
		"refused, and tolerated":    {[]int{429}, 204, forGood, 1, 204},
		"a wrong call":              {[]int{400}, 502, forGood, 1, 502},
		"a broken callee":           {[]int{500}, 502, forGood, 1, 502},
		"a broken program":          {nil, 502, forGood, 1, 502},
	} {
		synctest.Test(t, func(t *testing.T) {
			caller, tries, began := newCaller(), 0, time.Now()
			encoded, call, err := SendSample(t.Context(), func(ctx context.Context) ([]byte, error) {
				defer begin(ctx, caller, http.Header{abi.SampleHeader: {"1"}}).End()
				if tries++; tries > c.failed {
					return abi.AppendResponse(nil, http.StatusOK, nil, nil), nil
				}
				for _, status := range c.calls {
					caller.Failed("pricing", status, "overloaded", "No room.")
				}
				return abi.AppendResponse(nil, c.answer, nil, nil), nil
			})
			answer, _ := abi.ParseResponse(encoded)
			if err != nil || tries != c.tries || answer.Status != c.status || time.Since(began) > chain.StartPatience {
				t.Errorf("%s: %d, %v after %d tries and %v", name, answer.Status, err, tries, time.Since(began))
			}
			if said := call.Explain(errors.New("failed")).Error(); name == "refused for good" &&
				said != "failed; its call to pricing got 429 overloaded: No room" {
				t.Errorf("%s: %s", name, said)
			}
		})
	}
}
