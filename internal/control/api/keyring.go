package api

import (
	"cmp"
	"context"
	"errors"
	"hash/crc32"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/singleflight"

	"github.com/forktree/forktree/internal/control/access"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/sys/poll"
)

const (
	// confirmationLasts is the longest that a node goes by its cached tokens. It asks again after half of that, if one is used.
	confirmationLasts = 5 * time.Second
	// confirmPatience is less than clients wait for a ping. etcd alone is asked during etcdHeadStart.
	confirmPatience, etcdHeadStart = 3 * time.Second, 500 * time.Millisecond
	// catchUpEvery bounds how often callers with unknown tokens can have a node ask.
	catchUpEvery = 20 * time.Millisecond
	// maxWitnesses bounds the nodes that are asked in etcd's place.
	maxWitnesses = 9
	progressPath = "/catalog-progress"
)

// catalogKeyring is the keyring of a node's cached catalog. It asks nothing while no named token is used.
type catalogKeyring struct {
	config    *Config
	confirmed atomic.Pointer[time.Time] // when the last question that was answered was asked
	asking    singleflight.Group
}

// state judges a token of the view.
func (k *catalogKeyring) state(view *catalog.View, token access.Token) access.State {
	return token.State(k.issuer(view), k.config.Clock.Now())
}

func (k *catalogKeyring) issuer(view *catalog.View) access.Issuer {
	return access.Issuer{Key: k.config.Token, Epoch: view.Epoch}
}

// find need not take constant time, since a caller can neither choose nor work out a keyed hash.
func (k *catalogKeyring) find(hash string) (caller, error) {
	view := k.config.Catalog.View()
	for _, token := range view.Tokens {
		if slices.Contains(token.Former, hash) {
			return caller{name: token.Name}, errUnknownToken()
		}
		if token.Hash != hash || !access.Admin.Includes(token.Role) {
			continue
		}
		if state := k.state(view, token); state != access.Valid {
			return caller{name: token.Name}, errorf(connect.CodeUnauthenticated, "the token %s is %s", token.Name, state)
		}
		return caller{token.Name, token.Hash, token.Grant}, nil
	}
	return unknownCaller, errUnknownToken()
}

func (k *catalogKeyring) confirmedWithin(age time.Duration) bool {
	at := k.confirmed.Load()
	return at != nil && time.Since(*at) < age
}

func (k *catalogKeyring) confirm(ctx context.Context) error {
	for !k.confirmedWithin(confirmationLasts / 2) {
		answer := k.asking.DoChan("", func() (any, error) { return nil, k.ask() })
		if k.confirmedWithin(confirmationLasts) {
			break
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case result := <-answer:
			if result.Err != nil {
				return errorf(connect.CodeUnavailable, "%s reaches neither etcd nor most nodes, so it cannot tell "+
					"whether the token has been revoked; ask another node, or use the cluster's own API token", k.config.Name)
			}
		}
	}
	return nil
}

// catchUp takes two questions at most, since one that is under way may have been asked too early.
func (k *catalogKeyring) catchUp(ctx context.Context) {
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, confirmPatience)
	defer cancel()
	for range 2 {
		answer := k.asking.DoChan("unknown", func() (any, error) {
			time.Sleep(catchUpEvery)
			return nil, k.ask()
		})
		select {
		case <-ctx.Done():
			return
		case <-answer:
		}
		if at := k.confirmed.Load(); at != nil && at.After(began) {
			return
		}
	}
}

// ask brings the cache up to date with etcd, or else with most of the witnesses.
// It also returns nil, without confirming anything that lasts, if the node was frozen meanwhile.
func (k *catalogKeyring) ask() error {
	began := time.Now()
	ctx, cancel := context.WithTimeout(context.Background(), confirmPatience)
	defer cancel()
	answers := make(chan bool, 2)
	go func() {
		_, err := k.config.Catalog.Begin(ctx)
		answers <- err == nil
	}()
	go func() { answers <- poll.Sleep(ctx, etcdHeadStart) && k.askWitnesses(ctx) }()
	for range cap(answers) {
		if <-answers {
			k.confirmed.Store(&began)
			return nil
		}
	}
	if time.Since(began) > confirmPatience+etcdHeadStart {
		return nil
	}
	return errors.New("nobody confirmed the catalog")
}

func (k *catalogKeyring) askWitnesses(ctx context.Context) bool {
	asked := witnesses(k.config.Catalog.View().Members)
	answers := make(chan bool, len(asked))
	for _, node := range asked {
		go func() { answers <- node == k.config.Name || k.catchUpWith(ctx, node) }()
	}
	agreed := 0
	for range asked {
		if <-answers {
			agreed++
		}
		if agreed > len(asked)/2 {
			return true
		}
	}
	return false
}

func (k *catalogKeyring) catchUpWith(ctx context.Context, node string) bool {
	var theirs catalog.Progress
	return k.config.Peers.getJSON(node, progressPath, nodePatience, &theirs) == nil &&
		theirs.Epoch == k.config.Catalog.View().Epoch && k.config.Catalog.AwaitFleet(ctx, theirs.Changed) == nil
}

// unawareMajority returns the witnesses that have not confirmed a change, if they are enough to vouch for a node that lacks it.
func unawareMajority(members []catalog.Member, unreachable []*apiv1.Unreachable) (unaware []string) {
	all := witnesses(members)
	for _, node := range unreachable {
		if slices.Contains(all, node.Node) {
			unaware = append(unaware, node.Node)
		}
	}
	if len(unaware) <= len(all)/2 {
		return nil
	}
	return unaware
}

// witnesses are the same for every node. They are drawn by a hash, since neighbouring names share a site.
func witnesses(members []catalog.Member) (names []string) {
	for _, m := range members {
		if !m.Fenced {
			names = append(names, m.Name)
		}
	}
	slices.SortStableFunc(names, func(a, b string) int {
		return cmp.Compare(crc32.ChecksumIEEE([]byte(a)), crc32.ChecksumIEEE([]byte(b)))
	})
	return names[:min(len(names), maxWitnesses)]
}
