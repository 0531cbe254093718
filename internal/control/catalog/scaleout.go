package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/forktree/forktree/internal/plan"
)

// The outcomes of a scale-out.
const (
	OutcomeReady  = "ready"
	OutcomeFailed = "failed"
)

// scaleOutsKept is how many records stay, beside those still in force. One with no
// result, for which someone may be waiting, stays until it is openScaleOutsKept behind.
const scaleOutsKept, openScaleOutsKept = 64, 2048

// A ScaleOut is a request for a total number of instances.
type ScaleOut struct {
	ID        string    `json:"id"`
	Function  string    `json:"function"`
	Order     int64     `json:"order"` // from OrderHold; the highest holds
	Instances int       `json:"instances"`
	Mode      string    `json:"mode,omitempty"`
	Nodes     []string  `json:"nodes,omitempty"` // optional: one instance on each
	Created   time.Time `json:"created"`
	Deadline  time.Time `json:"deadline"`
	HoldUntil time.Time `json:"hold_until"`
	// ClockError is how far those three were ahead of the time that most members agree on.
	ClockError time.Duration `json:"clock_error,omitempty"`
	Result     *ScaleResult  `json:"result,omitempty"` // nil until it has ended
	plan.Sequence

	// Revision orders recorded requests without a clock. The catalog sets it.
	Revision int64 `json:"-"`

	heard time.Time // when this node saw it appear; zero if it was there from the start
}

// scaleOutLimit is the promised time to a result.
const scaleOutLimit = 30 * time.Second

// TimeLeft is the time until the deadline. That was set by another node's
// clock, so a request whose deadline made no sense when it appeared is
// given its time from then, on this node's monotonic clock. One that
// it did not see appear is judged by agreed, the time that most members have.
func (s ScaleOut) TimeLeft(agreed time.Time) time.Duration {
	if s.heard.IsZero() {
		return s.Deadline.Add(-s.ClockError).Sub(agreed)
	}
	allowed := s.Deadline.Sub(s.heard)
	if allowed <= 0 || allowed > scaleOutLimit {
		allowed = scaleOutLimit * 5 / 6 // the rest is for recording the result
	}
	return allowed - time.Since(s.heard)
}

// A ScaleResult says how a scale-out ended.
type ScaleResult struct {
	Outcome string        `json:"outcome"` // OutcomeReady or OutcomeFailed
	Ready   int           `json:"ready"`
	Reason  string        `json:"reason,omitempty"`
	Took    time.Duration `json:"took"`
}

func decodeScaleOut(record *mvccpb.KeyValue) (ScaleOut, error) {
	s, err := decodeJSON[ScaleOut](record)
	s.Revision = record.CreateRevision
	if s.Order == 0 && !s.Created.IsZero() { // as version 0.1 ordered them
		s.Order = s.Created.UnixNano()
	}
	return s, err
}

func (r *reading) scaleOut(id string) (ScaleOut, error) {
	record := r.get(scaleOutKey(id))
	if record == nil {
		return ScaleOut{}, fmt.Errorf("scale-out %s: %w", id, ErrNotFound)
	}
	return decodeScaleOut(record)
}

// PutScaleOut records a request, unless one with its ID is recorded already.
// It drops old records on the way.
func (c *Catalog) PutScaleOut(ctx context.Context, s ScaleOut) error {
	if err := checkSegment("a scale-out's ID", s.ID); err != nil {
		return err
	}
	key := scaleOutKey(s.ID)
	return c.updateFleet(ctx, []string{key}, func(r *reading) ([]clientv3.Op, error) {
		if r.get(key) != nil {
			return nil, nil
		}
		writes := []clientv3.Op{put(key, s)}
		for _, id := range prunable(c.View().ScaleOuts) {
			if id != s.ID {
				writes = append(writes, clientv3.OpDelete(scaleOutKey(id)))
			}
		}
		return writes, nil
	})
}

// prunable picks a few of the oldest records beyond scaleOutsKept. It spares each
// function's last request, whose hold is in force; a late one may be recorded after it.
func prunable(records map[string]ScaleOut) (ids []string) {
	newestFirst := slices.SortedFunc(maps.Values(records), func(a, b ScaleOut) int { return cmp.Compare(b.Revision, a.Revision) })
	inForce := map[string]ScaleOut{}
	for _, s := range newestFirst {
		if last, ok := inForce[s.Function]; !ok || s.Order > last.Order {
			inForce[s.Function] = s
		}
	}
	for i, s := range newestFirst {
		if s.ID != inForce[s.Function].ID && (i >= scaleOutsKept && s.Result != nil || i >= openScaleOutsKept) {
			ids = append(ids, s.ID)
		}
	}
	return ids[max(0, len(ids)-32):]
}

// SettleScaleOut records how a request ended, and returns the result that
// counts: the first that anyone recorded.
func (c *Catalog) SettleScaleOut(ctx context.Context, id string, result ScaleResult) (ScaleResult, error) {
	if err := checkSegment("a scale-out's ID", id); err != nil {
		return ScaleResult{}, err
	}
	var winner ScaleResult
	err := c.updateFleet(ctx, []string{scaleOutKey(id)}, func(r *reading) ([]clientv3.Op, error) {
		s, err := r.scaleOut(id)
		if err != nil {
			return nil, err
		}
		if s.Result != nil {
			winner = *s.Result
			return nil, nil
		}
		winner, s.Result = result, &result
		return []clientv3.Op{put(scaleOutKey(id), s)}, nil
	})
	if err != nil {
		return ScaleResult{}, err
	}
	return winner, nil
}

// GetScaleOut reads a request as it is now, or returns ErrNotFound.
func (c *Catalog) GetScaleOut(ctx context.Context, id string) (ScaleOut, error) {
	if err := checkSegment("a scale-out's ID", id); err != nil {
		return ScaleOut{}, err
	}
	r, err := c.read(ctx, scaleOutKey(id))
	if err != nil {
		return ScaleOut{}, err
	}
	return r.scaleOut(id)
}

// ErrIDUsed refuses a scale request whose id was given to a different one.
var ErrIDUsed = errors.New("the id was used for another request; choose another")

// Names reports whether the request names just those nodes.
func (s ScaleOut) Names(nodes []string) bool {
	return slices.Equal(slices.Sorted(slices.Values(s.Nodes)), slices.Sorted(slices.Values(nodes)))
}
