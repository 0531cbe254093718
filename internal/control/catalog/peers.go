package catalog

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"golang.org/x/sync/errgroup"

	"github.com/forktree/forktree/internal/control/catalog/checksum"
	"github.com/forktree/forktree/internal/control/catalog/voter"
	"github.com/forktree/forktree/internal/sys/poll"
)

// A node that starts while etcd does not answer takes the fleet's records from
// other nodes, so that it can forward requests. It never takes rights that way:
// an earlier process of its own may have a gift on its way to the ledger.

// On copyProtocol a node sends the revision that it has, and gets a fleetCopy.
// One that has not caught up itself hangs up.
const copyProtocol = "catalog-copy/1"

const (
	// etcdHeadStart spares the other nodes when etcd is well, and is the pause between tries.
	etcdHeadStart = time.Second
	copyPatience  = 2 * time.Second
	copiesAtOnce  = 128
	// peersSampled are asked before many more are. When a fleet starts together, all asking all would keep etcd from answering.
	peersSampled = 12
)

// A fleetCopy is one node's records below fleet/.
type fleetCopy struct {
	Revision  int64
	ChangedAt int64
	Seen      voter.Seen
	Epochs    lineage
	Following bool               // the node has etcd
	Records   []*mvccpb.KeyValue // left out unless Revision is later than the asker's
}

func (c *Catalog) serveCopy(conn net.Conn, _ string) {
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(maxPatience))
	var has int64
	if json.NewDecoder(io.LimitReader(conn, 64)).Decode(&has) != nil || !poll.Closed(c.cache.loaded) {
		return
	}
	ours := c.cache.export(has)
	ours.Seen, ours.Following = c.current.furthest(), c.following.Load()
	conn.SetDeadline(time.Now().Add(longestCopy))
	io.WriteString(conn, encode(ours)) // whoever misses it asks again
}

// catchUpFromPeers tries until View is loaded, from peers or from etcd, or ctx ends.
func (c *Catalog) catchUpFromPeers(ctx context.Context, addrs []string) {
	for turn := 0; poll.Sleep(ctx, min(time.Duration(1+turn/4)*etcdHeadStart, maxPatience)); turn++ {
		if c.Registered() {
			return
		}
		newest, err := c.pollPeers(ctx, addrs)
		if c.Registered() {
			return
		}
		if c.objects.Load() {
			continue
		}
		if err == nil {
			var firstHand []mark
			if !newest.Epochs.replaces(c.before.Epochs) {
				firstHand = c.before.Commands[:min(1, len(c.before.Commands))]
			}
			c.current.advance(newest.Seen)
			if c.cache.adopt(newest, firstHand) {
				c.log.Warn("etcd does not answer; caught up from other nodes, and only forwarding requests until it does", "revision", newest.Revision)
			}
			return
		}
		if turn%16 == 2 && ctx.Err() == nil {
			c.log.Warn("cannot catch up from other nodes either; still trying", "err", err)
		}
	}
}

// pollPeers returns the newest copy that any member has. Most of them must answer,
// or this node may be among a few that have all missed a release or a deletion.
func (c *Catalog) pollPeers(ctx context.Context, addrs []string) (fleetCopy, error) {
	p := peerPoll{catalog: c, answered: map[string]bool{}}
	var members []Member
	for len(addrs) > 0 { // each answer may name more
		if addrs = nodeSet(addrs); len(addrs) > 2*peersSampled {
			rand.Shuffle(len(addrs), func(i, j int) { addrs[i], addrs[j] = addrs[j], addrs[i] })
			if err := p.sample(ctx, addrs[:peersSampled]); err != nil {
				return fleetCopy{}, err
			}
			addrs = addrs[peersSampled:]
		}
		p.ask(ctx, addrs)
		members, addrs = p.newest.members(), nil
		for _, m := range members {
			if _, asked := p.answered[m.PeerAddr]; !asked && m.Name != c.self.Name {
				addrs = append(addrs, m.PeerAddr)
			}
		}
	}
	others, answers := 0, 0
	for _, m := range members {
		switch {
		case m.Name == c.self.Name:
		case p.answered[m.PeerAddr]:
			others, answers = others+1, answers+1
		case !m.Fenced:
			others++
		}
	}
	switch {
	case answers == 0 || 2*answers < others:
		return fleetCopy{}, fmt.Errorf("%d other nodes answer, which is under half", answers)
	case p.newest.Revision < c.before.Revision && !p.newest.Epochs.replaces(c.before.Epochs):
		return fleetCopy{}, errors.New("the nodes that answer know less than this one did")
	case !p.newest.lists(c.self):
		return fleetCopy{}, errNotListed
	}
	return p.newest, nil
}

var errNotListed = errors.New("they do not know this node, at this address and site")

func (f fleetCopy) lists(self Member) bool {
	return slices.ContainsFunc(f.members(), func(m Member) bool { return m.Name == self.Name && m.PeerAddr == self.PeerAddr && m.Site == self.Site })
}

// A peerPoll asks each address once.
type peerPoll struct {
	catalog *Catalog

	mu       sync.Mutex      // guards the rest while ask runs
	answered map[string]bool // by address; false for one that was asked in vain
	newest   fleetCopy
}

// sample asks a few, and fails if asking the rest would almost surely be in vain. The next try draws others.
func (p *peerPoll) sample(ctx context.Context, addrs []string) error {
	notListed := func() bool { return p.newest.Following && !p.newest.lists(p.catalog.self) }
	if !notListed() {
		p.ask(ctx, addrs)
	}
	answers := len(slices.DeleteFunc(slices.Clone(addrs), func(addr string) bool { return !p.answered[addr] }))
	switch {
	case notListed():
		return errNotListed
	case 4*answers < len(addrs):
		return fmt.Errorf("%d of %d other nodes answer", answers, len(addrs))
	}
	return nil
}

func (p *peerPoll) ask(ctx context.Context, addrs []string) {
	var group errgroup.Group
	group.SetLimit(copiesAtOnce)
	for _, addr := range addrs {
		group.Go(func() error {
			theirs, err := p.fetch(ctx, addr)
			p.mu.Lock()
			defer p.mu.Unlock()
			if p.answered[addr] = err == nil; err == nil && theirs.outranks(p.newest) {
				p.newest = theirs
			}
			return nil
		})
	}
	group.Wait()
}

// outranks reports whether f is the newer of two copies of one catalog, or of one that has replaced the other's.
func (f fleetCopy) outranks(other fleetCopy) bool {
	return len(f.Records) > 0 && (f.Epochs.replaces(other.Epochs) || f.Epochs.continues(other.Epochs) && f.Revision > other.Revision)
}

func (p *peerPoll) fetch(ctx context.Context, addr string) (fleetCopy, error) {
	p.mu.Lock()
	newest := p.newest
	p.mu.Unlock()
	copyAfter := func(has int64) (fleetCopy, error) {
		ctx, cancel := context.WithTimeout(ctx, copyPatience) // a start waits for every member
		defer cancel()
		return p.catalog.fetchCopy(ctx, addr, has)
	}
	theirs, err := copyAfter(newest.Revision)
	if err == nil && len(theirs.Records) == 0 && theirs.Epochs.replaces(newest.Epochs) { // its revisions have begun again
		theirs, err = copyAfter(0)
	}
	if known := p.catalog.before.Epochs; err == nil && !theirs.Epochs.continues(known) && !theirs.Epochs.replaces(known) {
		err = errors.New("it has another catalog")
	}
	return theirs, err
}

// fetchCopy waits for as long as the copy keeps arriving.
func (c *Catalog) fetchCopy(ctx context.Context, addr string, has int64) (theirs fleetCopy, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(maxPatience, cancel)
	defer silence.Stop()
	err = c.converse(ctx, "", addr, copyProtocol, func(conn net.Conn) error {
		if _, err := fmt.Fprintln(conn, has); err != nil {
			return err
		}
		return json.NewDecoder(io.LimitReader(watchedReader{conn, silence}, maxAnswerBytes)).Decode(&theirs)
	})
	if err == nil {
		err = checksum.Check(theirs.Records...)
	}
	return theirs, err
}

// A watchedReader puts a timer off whenever a read has ended.
type watchedReader struct {
	io.Reader
	silence *time.Timer
}

func (r watchedReader) Read(p []byte) (int, error) {
	defer r.silence.Reset(maxPatience)
	return r.Reader.Read(p)
}

// converse runs talk on a connection to another node, which it closes if ctx ends first.
func (c *Catalog) converse(ctx context.Context, node, addr, protocol string, talk func(net.Conn) error) error {
	conn, err := c.transport.Dial(ctx, node, addr, protocol)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	return talk(conn)
}

func (f fleetCopy) members() (members []Member) {
	for _, record := range f.Records {
		if m, err := decodeJSON[Member](record); err == nil && string(record.Key) == memberKey(m.Name) {
			members = append(members, m)
		}
	}
	return members
}

func (c *cache) export(askerHas int64) fleetCopy {
	c.mu.Lock()
	defer c.mu.Unlock()
	ours := fleetCopy{Revision: c.fleet.revision, ChangedAt: c.fleet.changedAt, Epochs: c.epochs()}
	if ours.Revision > askerHas {
		ours.Records = slices.Collect(maps.Values(c.fleet.records))
	}
	return ours
}

// adopt loads the fleet's section from a peer's copy, if that is newer. A peer may be
// in another history, so etcd must later show the last command that the node had from
// etcd itself. Until the section is loaded, that is the one remembered.
func (c *cache) adopt(theirs fleetCopy, remembered []mark) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if theirs.Revision <= c.fleet.revision || len(theirs.Records) == 0 {
		return false
	}
	if c.fleet.revision == 0 {
		c.firstHand = remembered
	} else if len(c.firstHand) == 0 {
		c.firstHand = c.commands()
	}
	c.load(&c.fleet, theirs.Revision, theirs.Records)
	return true
}
