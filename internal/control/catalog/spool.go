package catalog

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/sys/durable"
	"github.com/forktree/forktree/internal/sys/poll"
)

// A scale-out works without etcd. One that etcd is slow to take waits on the disks of its node
// and of some others, so that its hold outlasts a restart of all nodes. Each records it when it can.

// On spoolProtocol a node sends a spooled request, as JSON, and gets true once that is on the other's disk.
const spoolProtocol = "scale-spool/1"

const (
	// spoolAfter is how long etcd gets before any disk is touched, and spoolPatience how long the disks get.
	spoolAfter, spoolPatience = 200 * time.Millisecond, 3 * time.Second
	// spoolPeers are asked, and one of them is waited for.
	spoolPeers = 3
	// maxSpooled is for each function. Its oldest request goes first.
	maxSpooled = scaleOutsKept
	// unspoolAfter leaves the first turn to the node that took a request, which knows its result.
	unspoolAfter = time.Second
)

// ErrUnsaved says that a scale-out is only in the nodes' memory.
var ErrUnsaved = errors.New("neither etcd nor any disk has taken the request yet, so its hold would not outlast a restart of all nodes")

// A spooled request belongs to one life of its function, in one catalog.
type spooled struct {
	Request   ScaleOut `json:"request"`
	Epoch     string   `json:"epoch"`
	Deletions int      `json:"deletions"`
}

type spool struct {
	path  string
	added chan struct{}

	recalled recollection

	mu      sync.Mutex // held while the file is written
	waiting []spooled  // oldest first
}

// change saves what edit makes of the waiting requests.
func (s *spool) change(edit func([]spooled) []spooled) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.waiting = edit(s.waiting)
	poll.Nudge(s.added)
	return durable.WriteFile(s.path, []byte(encode(s.waiting)))
}

func (s *spool) add(next spooled) error {
	return s.change(func(all []spooled) []spooled {
		all = append(without(all, next), next)
		slices.SortStableFunc(all, func(a, b spooled) int { return cmp.Compare(a.Request.Order, b.Request.Order) }) // it may be a repeat
		for i, newer := len(all)-1, 0; i >= 0; i-- {
			if all[i].Request.Function != next.Request.Function {
				continue
			}
			if newer++; newer > maxSpooled {
				all = slices.Delete(all, i, i+1)
			}
		}
		return all
	})
}

func without(all []spooled, one spooled) []spooled {
	return slices.DeleteFunc(all, func(s spooled) bool { return s.Request.ID == one.Request.ID && s.Request.Order == one.Request.Order })
}

func (s *spool) all() []spooled {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.waiting)
}

// openSpool records the requests that wait in a file, and those that are added, until the catalog ends.
func (c *Catalog) openSpool(path string) {
	c.spool.path, c.spool.added = path, make(chan struct{}, 1)
	text, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(text, &c.spool.waiting)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		c.log.Warn("scale requests that waited for etcd could not be read", "err", err)
	}
	c.transport.Handle(spoolProtocol, c.serveSpool)
	c.transport.Handle(recallProtocol, c.serveRecall)
	c.workers.Go(func() {
		for c.Err() == nil {
			if waiting := c.spool.all(); len(waiting) > 0 {
				c.unspool(waiting)
				continue
			}
			select {
			case <-c.spool.added:
			case <-c.Done():
			}
		}
	})
}

// unspool waits for etcd, and records requests. The newest goes first, so that none that it replaces is ever in force.
func (c *Catalog) unspool(waiting []spooled) {
	r, err := c.read(c.lifetime, lastCommandKey)
	if !poll.Sleep(c.lifetime, unspoolAfter) || err != nil || c.AwaitFleet(c.lifetime, r.get(lastCommandKey).GetModRevision()) != nil {
		return
	}
	for _, s := range slices.Backward(waiting) {
		if f, deployed := c.View().Functions[s.Request.Function]; deployed && f.Deletions == s.Deletions && slices.Contains(c.past().Epochs, s.Epoch) {
			if c.PutScaleOut(c.lifetime, s.Request.reopened(time.Now(), c.agreedTime())) != nil {
				return
			}
		}
		// One that stays in the file is only looked at again after a restart.
		_ = c.spool.change(func(all []spooled) []spooled { return without(all, s) })
	}
}

// reopened gives a request whose deadline has passed a new one. Nodes would otherwise count its hold from when they hear of it.
func (s ScaleOut) reopened(own, agreed time.Time) ScaleOut {
	if agreed.IsZero() || s.TimeLeft(agreed) > 0 {
		return s
	}
	left := s.HoldUntil.Add(-s.ClockError).Sub(agreed)
	if left <= 0 { // it still keeps earlier holds out of force
		left, s.Instances, s.Nodes = 0, 0, nil
	}
	s.Deadline, s.HoldUntil, s.ClockError = own.Add(scaleOutLimit*5/6), own.Add(left), own.Sub(agreed)
	return s
}

// SaveScaleOut returns once a request that is being recorded would outlast a restart of all nodes, or else ErrUnsaved.
func (c *Catalog) SaveScaleOut(request ScaleOut) error {
	if c.awaitScaleOut(request) {
		return nil
	}
	view := c.View()
	s := spooled{request, view.Epoch, view.Functions[request.Function].Deletions}
	peers := view.Keepers(c.self.Name, c.self.Site, spoolPeers)
	own, shared := make(chan error, 1), make(chan error, len(peers))
	go func() { own <- c.spool.add(s) }()
	for _, m := range peers {
		go func() { shared <- c.shareSpooled(m, s) }()
	}
	copies, late := 0, time.After(spoolPatience)
	for open := 1 + len(peers); open > 0 && copies < 2; open-- {
		err := ErrUnsaved
		select {
		case err = <-own:
		case err = <-shared:
		case <-late:
			open = 0
		}
		if err == nil { // a second copy is not worth as long a wait
			copies, late = copies+1, time.After(minPatience)
		}
	}
	if copies == 0 && !c.View().records(request) {
		return ErrUnsaved
	}
	return nil
}

func (v *View) records(request ScaleOut) bool {
	_, recorded := v.ScaleOuts[request.ID]
	return recorded
}

// awaitScaleOut reports whether etcd has a request soon.
func (c *Catalog) awaitScaleOut(request ScaleOut) bool {
	for late := time.After(spoolAfter); ; {
		view := c.View()
		if view.records(request) {
			return true
		}
		select {
		case <-view.Stale():
		case <-late:
			return false
		}
	}
}

func (c *Catalog) shareSpooled(with Member, s spooled) error {
	ctx, cancel := context.WithTimeout(c.lifetime, spoolPatience)
	defer cancel()
	return c.converse(ctx, with.Name, with.PeerAddr, spoolProtocol, func(conn net.Conn) error {
		if err := json.NewEncoder(conn).Encode(s); err != nil {
			return err
		}
		return json.NewDecoder(io.LimitReader(conn, 16)).Decode(new(bool))
	})
}

func (c *Catalog) serveSpool(conn net.Conn, _ string) {
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(spoolPatience))
	var s spooled
	if json.NewDecoder(io.LimitReader(conn, 1<<20)).Decode(&s) == nil && c.spool.add(s) == nil {
		_ = json.NewEncoder(conn).Encode(true) // whoever misses it counts one copy less
	}
}
