// Package voter runs a node's etcd member, and never lets it vote on the word
// of its own disk: a disk may come back empty, corrupt or, with no sign of it,
// old. Each start first takes the state from the other voters (recover.go).
//
// etcd runs in a child process, so that its panics on a full or bad disk do not
// take the node down. It listens only on unix sockets in the voter's folder,
// which are tunnelled through the node's peer port.
package voter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forktree/forktree/internal/peer/identity"
	"github.com/forktree/forktree/internal/peer/transport"
	"github.com/forktree/forktree/internal/sys/poll"
)

// Config describes one voter.
type Config struct {
	Name      string
	Dir       string
	Voters    map[string]string // all of them, as name and peer address
	Transport *transport.Transport
	// Recover makes the first start settle for the best state it can reach.
	Recover bool
	// AcceptLoss names an epoch. A catalog of it on this disk is set aside if other voters hold a rival.
	AcceptLoss string
	Log        *slog.Logger
	// Fail is called if the voter cannot go on without an operator.
	Fail func(error)

	quota int64 // for tests; see quotaBytes
}

// CheckVoters says why a set of voters cannot be used.
func CheckVoters(voters map[string]string) error {
	if len(voters) != 1 && len(voters) != 3 {
		return fmt.Errorf("%d voters were named; name one or three, or use an external etcd", len(voters))
	}
	for name, addr := range voters {
		if err := identity.CheckName(name); err != nil {
			return err
		}
		if _, _, err := net.SplitHostPort(addr); err != nil {
			return fmt.Errorf("voter %s needs a peer address like host:port: %w", name, err)
		}
	}
	return nil
}

// A Voter supervises the node's etcd member.
type Voter struct {
	config Config
	names  []string // sorted; a voter's member ID is its position, from 1
	id     uint64
	folder *folder

	emptySince    time.Time // when recovery first found every disk empty, with leave to found a catalog
	electingSince time.Time // when recovery first saw both others run without a leader
	slowReads     int       // how often recovery has waited in vain for a state

	lifetime context.Context
	end      context.CancelFunc
	workers  sync.WaitGroup

	mu        sync.Mutex            // held to use the disk, and to start or stop the child
	child     atomic.Pointer[child] // nil while recovering; written under mu
	tunnels   []string              // the voters to which one is open; under mu
	recovered chan struct{}         // closed after the first recovery
	died      chan error            // a child ended unasked
}

// Start returns at once. The voter answers clients when it has caught up.
func Start(config Config) (*Voter, error) {
	folder, err := openFolder(config.Dir)
	if err != nil {
		return nil, err
	}
	v := &Voter{config: config, names: slices.Sorted(maps.Keys(config.Voters)), folder: folder, died: make(chan error, 1)}
	v.recovered = make(chan struct{})
	v.id = uint64(slices.Index(v.names, config.Name) + 1)
	v.lifetime, v.end = context.WithCancel(context.Background())
	config.Transport.Handle(raftProtocol, v.votersOnly(v.serveRaft))
	config.Transport.Handle(recoveryProtocol, v.votersOnly(v.serveRecovery))
	config.Transport.Handle(clientProtocol, v.serveClient)
	v.workers.Go(v.supervise)
	return v, nil
}

// Recovered is closed once this voter's disk is sound again, so that another
// may fail.
func (v *Voter) Recovered() <-chan struct{} { return v.recovered }

// IsLeader reports whether this member leads, as far as it knows.
func (v *Voter) IsLeader() bool { return v.child.Load().status().Leader == v.id }

// HasLeader reports whether this member runs, and is part of a quorum as far as it knows.
func (v *Voter) HasLeader() bool { return v.child.Load().status().Leader != 0 }

// Close stops the member. It need not be gentle: everything that etcd has
// confirmed is in its log.
func (v *Voter) Close() {
	v.end()
	for _, proto := range []string{raftProtocol, recoveryProtocol, clientProtocol} {
		v.config.Transport.Handle(proto, nil)
	}
	v.workers.Wait()
	v.mu.Lock()
	defer v.mu.Unlock()
	v.stopChild()
	v.folder.close()
}

// supervise recovers and starts the member, and does so again whenever it dies.
func (v *Voter) supervise() {
	force := v.config.Recover
	announce := sync.OnceFunc(func() { close(v.recovered) })
	for crashes := 0; ; crashes++ {
		if err := v.recoverAndStart(force); err != nil {
			if v.lifetime.Err() == nil {
				v.config.Fail(err)
			}
			return
		}
		force = false
		debug.FreeOSMemory() // that of the states, before etcd needs its own
		announce()
		started := time.Now()
		select {
		case <-v.lifetime.Done():
			return
		case err := <-v.died:
			v.config.Log.Error("etcd stopped; recovering it", "err", err)
		}
		if time.Since(started) > time.Minute {
			crashes = 0
		}
		poll.Sleep(v.lifetime, time.Duration(min(crashes, 10))*500*time.Millisecond)
	}
}

// install replaces old, the disk's state, and starts the member.
func (v *Voter) install(s, old *state) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	if err := v.openTunnels(); err != nil {
		return err
	}
	if old.Damage != "" || !s.includes(old) {
		if err := v.keep(old); err != nil {
			return err
		}
	}
	if err := v.folder.install(s, v.id); err != nil {
		return fmt.Errorf("write etcd's state to %s: %w", v.folder.path, err)
	}
	return v.startChild(s.Cluster, len(v.names) == 1 && old.wasNoted() && !old.hasLastAnswer())
}

// giveUp sets the disk's state aside, which leaves the disk empty.
func (v *Voter) giveUp(old *state) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	if err := v.keep(old); err != nil {
		return err
	}
	return v.folder.clearBut("")
}

// keep has the disk's state set aside when it is replaced.
func (v *Voter) keep(old *state) error {
	name, err := v.folder.markToKeep(old.epoch())
	if name != "" {
		v.config.Log.Warn("setting this voter's catalog aside, since the one that replaces it may lack some of its commands", "folder", v.folder.asidePath(name))
	}
	return err
}

// errHasLeader refuses to interrupt a member that is doing useful work.
var errHasLeader = errors.New("it has a leader")

// readDisk returns all that this voter's disk holds. A running member is
// restarted for it, which also makes it forget any acknowledgement or vote that
// the asker gave in an earlier run and may no longer be able to honour.
func (v *Voter) readDisk() (*state, error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if err := v.lifetime.Err(); err != nil {
		return nil, err
	}
	running := v.child.Load()
	if running.status().Leader != 0 {
		return nil, errHasLeader
	}
	if running == nil {
		return v.folder.read(), nil
	}
	v.stopChild()
	s := v.folder.read()
	// This process has watched over the disk, so it needs no recovery.
	if err := v.startChild(running.config.Cluster, running.config.InDoubt && !s.hasLastAnswer()); err != nil {
		v.died <- err
	}
	return s, nil
}

func (v *Voter) startChild(cluster uint64, inDoubt bool) error {
	config := childConfig{ID: v.id, Cluster: cluster, Voters: len(v.names), Data: v.folder.current(), Quota: cmp.Or(v.config.quota, quotaBytes), InDoubt: inDoubt}
	c, err := startChild(v.folder, config, v.config.Log)
	if err != nil {
		return fmt.Errorf("start etcd: %w", err)
	}
	v.child.Store(c)
	go func() {
		<-c.exited
		v.mu.Lock()
		defer v.mu.Unlock()
		if v.child.CompareAndSwap(c, nil) {
			v.died <- c.exitErr
		}
	}()
	return nil
}

func (v *Voter) stopChild() {
	if c := v.child.Swap(nil); c != nil {
		c.kill()
	}
}
