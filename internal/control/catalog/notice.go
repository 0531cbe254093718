package catalog

import (
	"context"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/forktree/forktree/internal/memory/snapshot"
)

// A Notice says that a snapshot's successor is being made, so that nodes can have the memory for it ready.
// It is only a hint, and lapses by itself.
type Notice struct {
	Base  snapshot.ID `json:"base"`
	Until time.Time   `json:"until"` // by the agreed time of day
}

// GiveNotice takes the place of a function's last notice.
func (c *Catalog) GiveNotice(ctx context.Context, function string, n Notice) error {
	if err := checkSegment("a function's name", function); err != nil {
		return err
	}
	key := noticesPrefix + function
	_, err := c.update(ctx, []string{key}, func(r *reading) ([]clientv3.Op, error) {
		if last, _ := decodeJSON[Notice](r.get(key)); last.Base == n.Base && !last.Until.Before(n.Until) {
			return nil, nil
		}
		return []clientv3.Op{put(key, n)}, nil
	})
	return err
}

// StillToSucceed reports whether the snapshot that a function's notice is about is still in use.
func (v *View) StillToSucceed(function string) bool {
	fn := v.Functions[function]
	r, kept := fn.RevisionOf(v.Notices[function].Base)
	return kept && fn.InUse(r.Number)
}
