package catalog

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/forktree/forktree/internal/control/catalog/voter"
)

// On standingProtocol a voter sends its standing, as JSON, and hangs up.
const standingProtocol = "voter-standing/1"

type standing struct {
	HasLeader, Leads bool
	Leaving          bool // its node is about to stop
}

// ErrOnlyVoter is why etcd cannot spare a node that has no other voter beside it.
var ErrOnlyVoter = errors.New("it is etcd's only voter")

// SetLeaving tells those who ask that etcd must not count on this node's voter.
// A node sets it before it calls CanSpare for itself, so that two cannot both pass.
func (c *Catalog) SetLeaving(leaving bool) { c.leaving.Store(leaving) }

func (c *Catalog) serveStanding(conn net.Conn, _ string) {
	defer conn.Close()
	s := c.standing(c.lifetime)
	conn.SetDeadline(time.Now().Add(maxPatience))
	io.WriteString(conn, encode(s)) // whoever misses it counts this voter out
}

func (c *Catalog) standing(ctx context.Context) standing {
	sound := c.voter.HasLeader() && c.proveVoter(ctx) == nil
	return standing{HasLeader: sound, Leads: sound && c.voter.IsLeader(), Leaving: c.leaving.Load()}
}

// proveVoter has this node's own member log and apply a write that changes nothing. One
// that is frozen, or whose disk hangs, goes on reporting the leader that it last knew.
func (c *Catalog) proveVoter(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, maxPatience)
	defer cancel()
	local, err := c.voter.DialLocal(ctx, voter.Seen{})
	if err != nil {
		return err
	}
	conn, err := overConn(c.self.Name, local)
	if err != nil {
		return err
	}
	defer conn.Close()
	_, err = etcdserverpb.NewKVClient(conn).DeleteRange(ctx, &etcdserverpb.DeleteRangeRequest{Key: []byte(root)})
	return err
}

// Voters names the nodes that embed etcd, and none if that is external.
func (c *Catalog) Voters() []string { return slices.Sorted(maps.Keys(c.voters)) }

// CheckVoter says why a voter is of no use to etcd now. One that is about to stop still is.
func (c *Catalog) CheckVoter(ctx context.Context, name string) error {
	if s, err := c.askStanding(ctx, name); !s.HasLeader {
		return err
	}
	return nil
}

// CanSpare says why etcd would have no quorum without a node. It is nil for one
// that does not vote, as for every node of an external etcd.
func (c *Catalog) CanSpare(ctx context.Context, node string) error {
	_, err := c.otherVoters(ctx, node)
	return err
}

// RunsWithout is CanSpare for a node that gets no time to hand over: another voter
// must lead already, which also shows that the two others reach each other.
func (c *Catalog) RunsWithout(ctx context.Context, node string) error {
	others, err := c.otherVoters(ctx, node)
	if err == nil && len(others) > 0 && !slices.ContainsFunc(others, func(s standing) bool { return s.Leads }) {
		return errors.New("no other voter leads etcd")
	}
	return err
}

// otherVoters fails unless all are sound, and returns none if the node does not vote.
func (c *Catalog) otherVoters(ctx context.Context, node string) ([]standing, error) {
	if _, votes := c.voters[node]; !votes {
		return nil, nil
	}
	if len(c.voters) == 1 {
		return nil, ErrOnlyVoter
	}
	var mu sync.Mutex
	var others []standing
	var problems []string
	var asking sync.WaitGroup
	for name := range c.voters {
		if name == node {
			continue
		}
		asking.Go(func() {
			s, err := c.askStanding(ctx, name)
			mu.Lock()
			defer mu.Unlock()
			if others = append(others, s); err != nil {
				problems = append(problems, err.Error())
			}
		})
	}
	asking.Wait()
	if slices.Sort(problems); len(problems) > 0 {
		return nil, errors.New(strings.Join(problems, ", and "))
	}
	return others, nil
}

func (c *Catalog) askStanding(ctx context.Context, name string) (s standing, err error) {
	if name == c.self.Name {
		s = c.standing(ctx)
	} else {
		err = c.converse(ctx, name, c.voters[name], standingProtocol, func(conn net.Conn) error {
			return json.NewDecoder(io.LimitReader(conn, 1<<10)).Decode(&s)
		})
	}
	switch {
	case err != nil:
		return s, fmt.Errorf("voter %s does not answer", name)
	case s.Leaving:
		return s, fmt.Errorf("voter %s is stopping", name)
	case !s.HasLeader:
		return s, fmt.Errorf("voter %s is not part of a quorum", name)
	}
	return s, nil
}
