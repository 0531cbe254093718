// Package catalog is the fleet's durable record: members, functions and their
// published snapshots, the ledger of quota rights, and scale-out requests. It
// and its subpackages are the only ones that know etcd.
//
// Reading costs nothing and always works: View is a cache fed by watches.
// Every method that takes a context needs a quorum, and retries until its
// outcome is definite or the context ends. If the context ends first, a write
// may have taken effect, or may yet.
package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forktree/forktree/internal/control/catalog/voter"
	"github.com/forktree/forktree/internal/peer/identity"
	"github.com/forktree/forktree/internal/peer/transport"
	"github.com/forktree/forktree/internal/sys/poll"
)

// Reasons for a catalog to be done. After any but ErrClosed, the node's rights
// may be in other hands, and it must stop its instances.
var (
	ErrClosed     = errors.New("the catalog is closed")
	ErrRemoved    = errors.New("this node was removed from the cluster, or fenced; restart it to join again")
	ErrSuperseded = errors.New("another process has joined under this node's name; give each node a name of its own")
	ErrRolledBack = errors.New("the catalog has lost writes that this node saw")
)

// Outcomes that several methods share.
var (
	ErrNotFound = errors.New("not found")
	ErrConflict = errors.New("the record has changed since it was read")
	// ErrNoQuorum is for callers, to explain a call that outlasted their patience.
	ErrNoQuorum = errors.New("etcd has no quorum; `forktree status` shows which nodes to bring back, and if all are up, see whether the voters' disks are full")
)

// Config says who a node is and where the catalog lives. With none of Voters,
// Join and External, the node is the only voter of a cluster of its own.
type Config struct {
	Self      Member
	Dir       string // a private folder, used only by a voter
	Transport *transport.Transport
	// PeersFile, if set, is where the node notes which catalog it belongs to, how far
	// that had got, and whom to ask at its next start should etcd not answer.
	PeersFile string
	// SpoolFile is where scale-outs wait for etcd. SaveScaleOut needs it, and Transport.
	SpoolFile string
	// HasData says that the node stores snapshots. If PeersFile does not say whose
	// they are, it joins no catalog that knows neither the node nor any function.
	HasData bool

	// Voters are the nodes that embed etcd, one or three, as name and peer
	// address. Every voter must be given the same.
	Voters map[string]string
	// Join holds peer addresses of any nodes, from which Voters is learnt if it
	// is empty.
	Join []string
	// External replaces the voters.
	External External
	// JoinToken must be the one that an external etcd has on record, unless FormerToken is.
	JoinToken, FormerToken string

	// AcceptLoneVoter lets the node become a member although the only voter is on another machine.
	AcceptLoneVoter bool

	// Recover lets this voter revive the catalog without the voters that do not
	// answer, or from a disk that running nodes know to be old. Confirmed writes
	// may be lost. It is for one start, on an operator's word.
	Recover bool
	// AcceptLoss names an epoch, as a refusal does. If it is the one that the node
	// knows, the catalog as it now is takes its place, for every node.
	AcceptLoss string
	// Replaced, if set, is called with the epoch that the node knew, once another has taken its place.
	Replaced func(epoch string)

	// AgreedTime, if set, returns the time that most members agree on, or zero if they have not.
	AgreedTime func() time.Time

	Log *slog.Logger // default slog.Default
}

// External describes an etcd cluster that someone else runs.
type External struct {
	Endpoints []string // host:port or URLs; only http:// goes without TLS
	CAFile    string   // default: the system's authorities
	CertFile  string   // optional client certificate
	KeyFile   string
}

// A Catalog is one node's access to the record.
type Catalog struct {
	self       Member
	holder     string // names this process, of all that ever ran as self
	log        *slog.Logger
	clock      func() time.Time // Config.AgreedTime
	transport  *transport.Transport
	endpoints  endpoints
	voters     map[string]string // as in Config; nil with an external etcd
	voter      *voter.Voter      // nil unless this node is one
	joinTokens joinTokens        // none with embedded etcd
	leaving    atomic.Bool
	cache      *cache
	spool      spool
	current    currentSession

	before                past   // as the disk remembered it at the start
	newEpoch              string // the name of the one that this process may begin
	recovers, acceptsLoss bool
	acceptsLoneVoter      bool        // by the operator's word, or as one that has been a member
	objects               atomic.Bool // the last session found a catalog that this node must not use
	following             atomic.Bool // a session has loaded the cache, and feeds it
	secondHand            atomic.Bool // a peer that has etcd feeds it
	news                  atomic.Pointer[epochNews]

	registered   chan struct{} // closed once this process holds the node's name
	registeredAt int64         // a revision at which it did; set before that
	number       atomic.Int64  // see Number
	receipts     atomic.Int64  // written by this process
	manyReceipts chan struct{}

	lifetime context.Context // its cause is Err
	end      context.CancelCauseFunc
	workers  sync.WaitGroup
}

// Open joins the cluster, and returns once View has caught up: with etcd, or if
// that does not answer, with the other nodes. It waits for either for as long as
// ctx lasts, and logs why. View shows no parcel until the node is Registered.
func Open(ctx context.Context, config Config) (*Catalog, error) {
	if err := identity.CheckName(config.Self.Name); err != nil {
		return nil, err
	}
	config.Self.Format = format
	c := &Catalog{
		self:      config.Self,
		holder:    newID(),
		newEpoch:  newID()[:12],
		log:       cmp.Or(config.Log, slog.Default()),
		clock:     config.AgreedTime,
		transport: config.Transport,

		registered:   make(chan struct{}),
		manyReceipts: make(chan struct{}, 1),
	}
	c.lifetime, c.end = context.WithCancelCause(context.Background())
	c.cache = newCache(c.self.Name, c.holder, c.log, c.end)
	c.current.set(nil, errors.New("not connected yet"))
	if err := c.open(ctx, config); err != nil {
		c.Close()
		return nil, fmt.Errorf("join the cluster: %w", err)
	}
	return c, nil
}

func (c *Catalog) open(ctx context.Context, config Config) (err error) {
	before := recall(config.PeersFile)
	c.before = past{Revision: before.Revision, Epochs: before.Epochs, Commands: before.Commands, hasData: config.HasData}
	c.recovers, c.acceptsLoss = config.Recover, config.AcceptLoss == before.Epochs.current()
	c.acceptsLoneVoter = config.AcceptLoneVoter || len(before.Peers) > 0
	if len(config.External.Endpoints) > 0 {
		c.joinTokens = fingerprints(config.JoinToken, config.FormerToken)
		c.endpoints, err = externalEndpoints(config.External)
	} else {
		err = c.openEmbedded(ctx, config, before.Peers)
	}
	if err != nil {
		return err
	}
	c.workers.Go(c.stayConnected)
	c.workers.Go(c.pruneReceipts)
	c.workers.Go(func() {
		if err := c.register(c.lifetime); err != nil {
			c.end(err)
		}
	})
	if config.PeersFile != "" {
		c.workers.Go(func() { c.keepRemembering(config.PeersFile, before, config.Replaced) })
	}
	if config.SpoolFile != "" {
		c.openSpool(config.SpoolFile)
	}
	if c.transport != nil {
		c.transport.Handle(copyProtocol, c.serveCopy)
		c.workers.Go(c.followPeers)
	}
	if c.transport != nil && !c.recovers && !c.acceptsLoss { // a recovered catalog may be behind the peers
		asking, stop := context.WithCancel(c.lifetime)
		defer stop()
		addrs := slices.Concat(before.Peers, config.Join, slices.Collect(maps.Values(c.voters)))
		c.workers.Go(func() { c.catchUpFromPeers(asking, addrs) })
	}
	select {
	case <-c.cache.loaded:
	case <-c.Done():
	case <-ctx.Done():
		return c.current.explain(ctx.Err())
	}
	if err := c.checkRunningMembers(ctx); err != nil {
		return err
	}
	c.workers.Go(c.keepOldNodesOut)
	if c.voter != nil {
		c.awaitOwnVoter(ctx)
	}
	return c.Err()
}

// awaitOwnVoter keeps a rolling restart from moving on while this node, which
// may have joined through the other voters, still has a bad disk. The wait is
// bounded: a node whose voter cannot start, on a full disk say, can still serve.
func (c *Catalog) awaitOwnVoter(ctx context.Context) {
	select {
	case <-c.voter.Recovered():
		if len(c.voters) == 1 { // no node that restarts uses its rights until enough have vouched
			select {
			case <-c.registered:
			case <-c.Done():
			case <-ctx.Done():
			}
		}
	case <-c.Done():
	case <-ctx.Done():
	case <-time.After(10 * time.Second):
		c.log.Warn("serving without this node's voter, which has not recovered yet; do not restart another voter")
	}
}

// View returns the newest state that this node has heard of. It never goes
// back, and it includes this node's own finished writes. It must not be changed.
func (c *Catalog) View() *View { return c.cache.view() }

// Registered reports whether etcd has confirmed this process as the node. From
// then on, no write by an earlier process of the same node can take effect.
func (c *Catalog) Registered() bool { return poll.Closed(c.registered) }

// Changed delivers one signal after any number of changes to View. It is for
// one receiver; others use View().Stale.
func (c *Catalog) Changed() <-chan struct{} { return c.cache.changed }

// Ping returns nil if a quorum answers before ctx ends.
func (c *Catalog) Ping(ctx context.Context) error {
	_, err := c.read(ctx, memberKey(c.self.Name))
	return err
}

// IsLeader reports whether this node's embedded etcd leads the others.
func (c *Catalog) IsLeader() bool { return c.voter != nil && c.voter.IsLeader() }

// Done is closed when the node must stop; Err says why.
func (c *Catalog) Done() <-chan struct{} { return c.lifetime.Done() }

// Err returns nil until Done is closed.
func (c *Catalog) Err() error { return context.Cause(c.lifetime) }

// Close stops the node's part in the catalog. The node stays a member and
// keeps its rights.
func (c *Catalog) Close() error {
	c.end(ErrClosed)
	c.workers.Wait()
	if c.voter != nil {
		c.voter.Close()
	}
	if c.transport != nil {
		for _, protocol := range []string{votersProtocol, copyProtocol, standingProtocol, spoolProtocol, recallProtocol} {
			c.transport.Handle(protocol, nil)
		}
	}
	return nil
}
