package catalog

import (
	"context"
	"encoding/json"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/forktree/forktree/internal/sys/poll"
)

// A scale-out that is repeated must keep its first order, or it would undo later ones. While etcd lacks
// the first, that may be known only to the spools that hold it.

// On recallProtocol a node sends a request's ID, as JSON, and gets the request if the other has it spooled.
const recallProtocol = "scale-recall/1"

const (
	// unspoolTime is for all nodes to find etcd again, and to record what they have spooled.
	unspoolTime = 30 * time.Second
	maxRecalled = 256
)

// recollection holds the last requests that spools have shown.
type recollection struct {
	mu       sync.Mutex
	requests []ScaleOut
}

func (r *recollection) add(request ScaleOut) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.requests = append(r.requests[max(0, len(r.requests)+1-maxRecalled):], request)
}

// RecalledScaleOut returns a request that RecallScaleOut has found.
func (c *Catalog) RecalledScaleOut(id string) (ScaleOut, bool) {
	r := &c.spool.recalled
	r.mu.Lock()
	defer r.mu.Unlock()
	if at := slices.IndexFunc(r.requests, func(s ScaleOut) bool { return s.ID == id }); at >= 0 {
		return r.requests[at], true
	}
	return ScaleOut{}, false
}

// RecallScaleOut looks for a request in the members' spools until ctx ends, unless etcd would have it by now.
func (c *Catalog) RecallScaleOut(ctx context.Context, id string) {
	if _, recorded := c.View().ScaleOuts[id]; recorded || id == "" || c.transport == nil || c.etcdIsSteady(ctx) {
		return
	}
	ctx, found := context.WithCancel(ctx)
	defer found()
	var asking errgroup.Group
	asking.SetLimit(copiesAtOnce)
	for _, m := range c.View().Members { // this node too, whose disk may hang like any other
		asking.Go(func() error {
			return c.converse(ctx, m.Name, m.PeerAddr, recallProtocol, func(conn net.Conn) error {
				if err := json.NewEncoder(conn).Encode(id); err != nil {
					return err
				}
				var first ScaleOut
				if err := json.NewDecoder(io.LimitReader(conn, 1<<20)).Decode(&first); err != nil {
					return err
				}
				c.spool.recalled.add(first)
				found()
				return nil
			})
		})
	}
	_ = asking.Wait() // most have none, and hang up
}

// etcdIsSteady reports whether etcd answers, and has not been away lately.
func (c *Catalog) etcdIsSteady(ctx context.Context) bool {
	s, replaced := c.current.get()
	ctx, cancel := context.WithTimeout(ctx, spoolAfter+c.ReadTime())
	defer cancel()
	return s != nil && time.Since(s.began) > unspoolTime && c.Ping(ctx) == nil && !poll.Closed(replaced)
}

func (c *Catalog) serveRecall(conn net.Conn, _ string) {
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(spoolPatience))
	var id string
	if json.NewDecoder(io.LimitReader(conn, 1<<12)).Decode(&id) != nil {
		return
	}
	waiting := c.spool.all()
	if at := slices.IndexFunc(waiting, func(s spooled) bool { return s.Request.ID == id }); at >= 0 {
		_ = json.NewEncoder(conn).Encode(waiting[at].Request) // up to three others have it too
	}
}
