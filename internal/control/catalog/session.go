package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/forktree/forktree/internal/control/catalog/checksum"
	"github.com/forktree/forktree/internal/control/catalog/voter"
	"github.com/forktree/forktree/internal/sys/poll"
)

const (
	// A server that is frozen or has lost its leader is left within probeInterval
	// and the session's patience. gRPC's own keepalive needs 10 s at least.
	probeInterval = 500 * time.Millisecond
	// electionPause lets an election finish before a leaderless server is left.
	electionPause = 300 * time.Millisecond
	// Patience doubles with each session that fails young, so that a fleet does
	// not bury slow servers under reconnections. It shrinks again while probes
	// are quick, or a node that started before the voters would keep maxPatience.
	minPatience = time.Second
	maxPatience = 4 * time.Second
	// A session that has lasted this long shows that the servers are well.
	healthyAge = 5 * time.Second

	// acceptanceWait is how long a starting node that objects to the catalog waits for
	// another, started along with it, to bring an operator's word. Its voter may be
	// needed for that.
	acceptanceWait = 5 * time.Second

	// startersRest is how many times as long as its tries take a starting node rests between them.
	startersRest = 8

	retryPause = 20 * time.Millisecond
)

// A session is a connection to one etcd server, for as long as it works.
// etcd's own client is not used: it retries by itself, and stays with a server
// that has gone silent.
type session struct {
	conn     *grpc.ClientConn
	kv       clientv3.KV
	lone     bool         // the server is the only voter
	waitFor  atomic.Int64 // see patience
	began    time.Time
	lifetime context.Context
	end      context.CancelCauseFunc
	// term ends when a new leader is noticed. Requests then start again, since
	// etcd says nothing of those that it had passed on to the old one.
	term atomic.Pointer[context.Context]

	readTime atomic.Int64 // see ReadTime
	checking atomic.Bool  // a request of checkQuorum's is on its way
}

// currentSession hands the working session to those who wait for one.
type currentSession struct {
	mu       sync.Mutex // guards the fields below
	session  *session   // nil between sessions
	problem  error      // why the last one ended
	replaced chan struct{}
	seen     voter.Seen // the furthest that any answer came from
}

func (c *currentSession) set(s *session, problem error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.replaced != nil {
		close(c.replaced)
	}
	c.session, c.problem, c.replaced = s, problem, make(chan struct{})
}

func (c *currentSession) get() (*session, <-chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.session, c.replaced
}

// explain adds what is known of the reason to a context's error.
func (c *currentSession) explain(err error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.problem == nil {
		return fmt.Errorf("the catalog did not answer: %w", err)
	}
	return fmt.Errorf("the catalog is unavailable (%v): %w", c.problem, err)
}

func (c *currentSession) observe(header *etcdserverpb.ResponseHeader) { c.advance(position(header)) }

func (c *currentSession) advance(seen voter.Seen) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if seen.Revision >= c.seen.Revision {
		c.seen = seen
	}
}

func position(header *etcdserverpb.ResponseHeader) voter.Seen {
	return voter.Seen{Cluster: header.GetClusterId(), Term: header.GetRaftTerm(), Revision: header.GetRevision()}
}

func (c *currentSession) furthest() voter.Seen {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.seen
}

// stayConnected goes from server to server until the catalog ends.
func (c *Catalog) stayConnected() {
	var lastLog, objected time.Time
	lacking := map[int]bool{} // the servers that have shown a loss since a session last worked
	for turn, failures, slowDials := 0, 0, 0; c.Err() == nil; turn++ {
		servers := c.endpoints.count()
		began := time.Now()
		doubled := func(times int) time.Duration { return min(maxPatience, minPatience<<min(times, 8)) }
		err := c.runSession(turn, doubled(failures/servers), doubled(max(failures/servers, slowDials)))
		// A path that is slow to open is often this node's own, and so the same to every server.
		if slowDials++; !errors.Is(err, errSlowDial) {
			slowDials = 0
		}
		c.current.set(nil, err)
		c.following.Store(false)
		lacks := errors.Is(err, ErrRolledBack) || errors.Is(err, voter.ErrRolledBack)
		if errors.Is(err, errWorked) {
			clear(lacking)
		}
		if lacks {
			lacking[turn%servers] = true
		}
		// One server may have been started by itself, and is passed over as if it were down.
		lost := lacks && len(lacking) > servers/2 || errors.Is(err, errReplaced) || errors.Is(err, ErrJoinToken)
		c.objects.Store(lost)
		if errors.Is(err, ErrLoneVoter) || errors.Is(err, errOthersRun) {
			c.end(err)
		} else if lost && errors.Is(err, voter.ErrRolledBack) {
			c.end(fmt.Errorf("%w; restore etcd's disk, or start the node again to be told how to accept the loss", ErrRolledBack))
		} else if lost {
			if objected = cmp.Or(objected, began); poll.Closed(c.cache.loaded) || time.Since(objected) > acceptanceWait {
				c.end(err)
			}
		}
		if c.Err() != nil {
			return
		}
		if failures++; errors.Is(err, errWorked) && time.Since(began) > healthyAge {
			failures = 0
			c.log.Info("leaving a catalog server", "err", err)
		}
		if failures == 0 || failures%servers != 0 {
			continue
		}
		if failures > 3*servers && time.Since(lastLog) > 10*time.Second {
			lastLog = time.Now()
			c.log.Warn("the catalog is unavailable; still trying", "err", err)
		}
		// A lone voter counts on hearing from running nodes soon after it starts.
		longest := time.Duration(min(failures, 5*servers)) * 40 * time.Millisecond
		// But a fleet that starts together must not keep the voters too busy to elect a leader, so slow refusals are asked for less often.
		if c.voter == nil && !poll.Closed(c.cache.loaded) {
			longest = max(longest, min(maxPatience, startersRest*time.Duration(servers)*time.Since(began)))
		}
		poll.Sleep(c.lifetime, longest/2+rand.N(longest/2))
	}
}

// errWorked marks the end of a session that had a quorum behind it at first.
var errWorked = errors.New("lost the connection")

var errSlowDial = errors.New("no connection came about in time")

// runSession returns why the session ended.
func (c *Catalog) runSession(turn int, patience, dialPatience time.Duration) error {
	s := &session{began: time.Now()}
	s.waitFor.Store(int64(patience))
	s.lifetime, s.end = context.WithCancelCause(clientv3.WithRequireLeader(c.lifetime))
	defer s.end(nil)
	endTerm := s.beginTerm()
	seen := c.current.furthest()
	ctx, cancel := context.WithTimeout(s.lifetime, dialPatience)
	defer cancel()
	conn, err := c.endpoints.dial(ctx, turn, seen)
	if err != nil && ctx.Err() != nil {
		return fmt.Errorf("%w: %w", errSlowDial, err)
	} else if err != nil {
		return err
	}
	defer conn.Close()
	server := strings.TrimPrefix(conn.Target(), targetScheme)
	s.conn, s.kv = conn, clientv3.NewKVFromKVClient(etcdserverpb.NewKVClient(conn), nil)

	if err := c.checkVoterCount(s); err != nil {
		return fmt.Errorf("%s: %w", server, err)
	}
	first, err := c.vet(s)
	if err != nil {
		return fmt.Errorf("%s: %w", server, err)
	}
	if seen.AheadOf(position(first.Header)) {
		return voter.ErrRolledBack
	}
	c.current.observe(first.Header)
	c.current.set(s, nil)

	var prober sync.WaitGroup
	prober.Go(func() { s.end(s.probe(first.Header.RaftTerm, endTerm, c.spaced)) })
	prober.Go(func() { s.end(c.audit(s)) })
	s.end(c.follow(s))
	prober.Wait()
	return fmt.Errorf("%w to %s: %w", errWorked, server, context.Cause(s.lifetime))
}

// patience is the longest wait for one answer.
func (s *session) patience() time.Duration { return time.Duration(s.waitFor.Load()) }

// shrink returns the patience that follows a probe. It stays well above what a slow server takes.
func shrink(patience, took time.Duration) time.Duration {
	return max(minPatience, min(patience, max(patience*7/8, 8*took)))
}

func (s *session) beginTerm() (end func()) {
	term, end := context.WithCancel(s.lifetime)
	s.term.Store(&term)
	return end
}

// probe returns when the server is silent or stays without a leader. It asks
// for no quorum, so that its cost to the leader does not grow with the fleet.
func (s *session) probe(term uint64, endTerm func(), spaced func(time.Duration) time.Duration) error {
	for wait := probeInterval; ; {
		if !poll.Sleep(s.lifetime, spaced(wait)) {
			return nil
		}
		began := time.Now()
		ctx, cancel := context.WithTimeout(s.lifetime, s.patience())
		response, err := s.kv.Get(ctx, root, clientv3.WithSerializable(), clientv3.WithCountOnly())
		cancel()
		if errors.Is(err, rpctypes.ErrNoLeader) && wait == probeInterval {
			wait = electionPause
			continue
		}
		if err != nil {
			return err
		}
		s.waitFor.Store(int64(shrink(s.patience(), time.Since(began))))
		if wait = probeInterval; response.Header.RaftTerm != term {
			endOld := endTerm
			term, endTerm = response.Header.RaftTerm, s.beginTerm()
			endOld()
		}
	}
}

// commit sends a transaction once. One that gets no answer ends the session:
// the server may hear its leader and yet be unable to reach it.
func (s *session) commit(ctx context.Context, conditions []clientv3.Cmp, then, otherwise []clientv3.Op) (*clientv3.TxnResponse, error) {
	timer := time.AfterFunc(2*s.patience(), func() { s.end(errors.New("a request got no answer")) })
	defer timer.Stop()
	attempt, cancel := context.WithCancel(*s.term.Load())
	defer cancel()
	defer context.AfterFunc(ctx, cancel)()
	response, err := s.kv.Txn(attempt).If(conditions...).Then(then...).Else(otherwise...).Commit()
	if err != nil && ctx.Err() != nil {
		s.checkQuorum()
	}
	if err == nil {
		err = s.checkRecords((*etcdserverpb.TxnResponse)(response))
	}
	return response, err
}

// checkRecords ends the session if an answer holds a damaged record. Another server may have it whole.
func (s *session) checkRecords(answer any) error {
	err := checksum.Check(checksum.RecordsIn(answer)...)
	if err != nil {
		s.end(err)
	}
	return err
}

// checkQuorum waits for an answer in place of a caller that has given up. If all
// callers were less patient than the session, it would otherwise never end.
func (s *session) checkQuorum() {
	if s.lifetime.Err() == nil && s.checking.CompareAndSwap(false, true) {
		go func() {
			defer s.checking.Store(false)
			_, _ = s.commit(s.lifetime, nil, []clientv3.Op{clientv3.OpGet(root)}, nil) // only silence matters
		}()
	}
}

// commit is send for a process that holds the node's name, and waits until this
// one does. Any rights that it read before then might still be given away.
func (c *Catalog) commit(ctx context.Context, conditions []clientv3.Cmp, then, otherwise []clientv3.Op) (*clientv3.TxnResponse, error) {
	select {
	case <-c.registered:
	case <-ctx.Done():
	case <-c.Done():
	}
	return c.send(ctx, conditions, then, otherwise)
}

// send sends a transaction until it gets an answer. It may therefore run
// more than once, and one that writes must make its own conditions false.
func (c *Catalog) send(ctx context.Context, conditions []clientv3.Cmp, then, otherwise []clientv3.Op) (*clientv3.TxnResponse, error) {
	var full error
	for c.Err() == nil {
		if ctx.Err() != nil {
			return nil, c.current.explain(ctx.Err())
		}
		var pause <-chan time.Time
		s, replaced := c.current.get()
		if s != nil {
			response, err := s.commit(ctx, conditions, then, otherwise)
			if full == nil && errors.Is(err, rpctypes.ErrNoSpace) {
				// etcd also says this of the write that fills it, which it has applied.
				// It still answers reads, so the conditions tell which it was.
				full, then = err, []clientv3.Op{clientv3.OpGet(root)}
				continue
			}
			if full != nil && err == nil && response.Succeeded {
				err = full
			}
			if err == nil {
				c.current.observe(response.Header)
				return response, nil
			}
			if isPermanent(err) {
				return nil, fmt.Errorf("the catalog refused a request: %w", err)
			}
			pause = time.After(retryPause)
		}
		select {
		case <-pause:
		case <-replaced:
		case <-ctx.Done():
		case <-c.Done():
		}
	}
	return nil, c.Err()
}

// isPermanent reports whether sending the same request again is pointless.
func isPermanent(err error) bool {
	code := status.Code(err)
	if etcdErr, ok := errors.AsType[rpctypes.EtcdError](err); ok {
		code = etcdErr.Code()
	}
	switch code {
	case codes.InvalidArgument, codes.PermissionDenied, codes.Unauthenticated:
		return true
	case codes.ResourceExhausted:
		return !errors.Is(err, rpctypes.ErrTooManyRequests)
	}
	return false
}
