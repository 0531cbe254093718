package audit

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/control/access"
	"github.com/forktree/forktree/internal/sys/poll"
)

const (
	// batchSize keeps a transaction, at three operations an entry, within etcd's default limit.
	batchSize = 32
	// storePatience is how long new entries wait for etcd before they are kept in other ways.
	storePatience = 500 * time.Millisecond
	// storeTimeout bounds one attempt, and retryPause follows one that failed.
	storeTimeout, retryPause = 10 * time.Second, time.Second
)

// maxWaiting bounds the entries of a pool that one node holds for etcd. The cluster's own token has as many again, so no other can shut it out.
func (p Pool) maxWaiting() int { return p.Kept() / 4 }

// ErrFull means that an entry was not recorded.
var ErrFull = errors.New("too many entries of the audit log are waiting for etcd")

// ErrUnkept means that an entry is only in memory so far.
var ErrUnkept = errors.New("neither etcd nor any disk has taken the entry of the audit log")

// Config connects a Log to its node.
type Config struct {
	// Store writes entries to etcd. It may be given one more than once.
	Store func(context.Context, []Entry) error
	// Share hands entries to the Adopt of some other nodes, and reports whether any has kept them.
	Share func(context.Context, []Entry) bool
	// Save replaces what Load returns, also after a restart.
	Save func([]byte) error
	Load func() ([]byte, error)
}

// A Log holds a node's entries until etcd has them. It is safe for concurrent use.
type Log struct {
	config                   Config
	toStore, toSave, toShare chan struct{}

	mu      sync.Mutex
	waiting []*waiting // oldest first
}

type waiting struct {
	Entry
	Receipt
	due time.Time // when it has waited long enough for etcd
}

// A Receipt follows an entry to safety.
type Receipt struct {
	kept          latch // etcd or some disk has it
	saved, shared latch // that has been tried, or has become needless
}

type latch struct {
	done chan struct{}
	set  func()
}

func newLatch() latch {
	done := make(chan struct{})
	return latch{done, sync.OnceFunc(func() { close(done) })}
}

func (l latch) await(ctx context.Context) bool {
	select {
	case <-l.done:
	case <-ctx.Done():
	}
	return poll.Closed(l.done)
}

// Settle returns once the entry has all the copies that it can get for now, or ctx ends.
func (r Receipt) Settle(ctx context.Context) {
	r.saved.await(ctx)
	r.shared.await(ctx)
}

// Kept returns once the entry would outlast its node's death, or ErrUnkept if ctx ends first.
func (r Receipt) Kept(ctx context.Context) error {
	if !r.kept.await(ctx) {
		return ErrUnkept
	}
	return nil
}

// NewLog returns a log that stores nothing until it is run.
func NewLog(config Config) *Log {
	return &Log{config: config, toStore: make(chan struct{}, 1), toSave: make(chan struct{}, 1), toShare: make(chan struct{}, 1)}
}

// Add never blocks.
func (l *Log) Add(e Entry) (Receipt, error) { return l.add(e, false) }

// Adopt takes on entries that another node could not store, and returns once they are kept.
func (l *Log) Adopt(ctx context.Context, entries []Entry) error {
	receipts, err := l.adopt(entries)
	for _, r := range receipts {
		err = cmp.Or(err, r.Kept(ctx))
	}
	return err
}

func (l *Log) adopt(entries []Entry) (receipts []Receipt, err error) {
	for _, e := range entries {
		if r, full := l.add(e, true); full != nil {
			err = full
		} else {
			receipts = append(receipts, r)
		}
	}
	return receipts, err
}

func (l *Log) add(e Entry, adopted bool) (Receipt, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	inPool := 0
	for _, w := range l.waiting {
		if w.Pool == e.Pool && (w.Token == access.ClusterName) == (e.Token == access.ClusterName) {
			inPool++
		}
	}
	// Calls stop beginning early, which leaves room for the outcomes of those that have begun.
	if limit := e.Pool.maxWaiting(); inPool >= limit || e.Outcome == Begun && inPool >= limit*4/5 {
		return Receipt{}, ErrFull
	}
	w := &waiting{Entry: e.bounded(), Receipt: Receipt{newLatch(), newLatch(), newLatch()}}
	if adopted { // which etcd has been slow to take already
		w.shared.set()
	} else {
		w.due = time.Now().Add(storePatience)
	}
	l.waiting = append(l.waiting, w)
	poll.Nudge(l.toStore)
	time.AfterFunc(time.Until(w.due), func() {
		poll.Nudge(l.toSave)
		poll.Nudge(l.toShare)
	})
	return w.Receipt, nil
}

// Waiting returns the entries that etcd is not known to have.
func (l *Log) Waiting() []Entry { return entriesOf(l.all()) }

// Settle returns once all entries so far are as safe as they can be made for now, or ctx ends.
func (l *Log) Settle(ctx context.Context) {
	for _, w := range l.all() {
		w.Settle(ctx)
	}
}

func (l *Log) all() []*waiting {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.waiting)
}

func entriesOf(list []*waiting) (entries []Entry) {
	for _, w := range list {
		entries = append(entries, w.Entry)
	}
	return entries
}

// Run returns when ctx ends. A disk that hangs keeps entries neither from etcd nor from other nodes.
func (l *Log) Run(ctx context.Context) {
	var spooling sync.WaitGroup
	defer spooling.Wait()
	spooling.Go(func() { l.keepSaving(ctx) })
	spooling.Go(func() { l.keepSharing(ctx) })
	for nudged(ctx, l.toStore) {
		if err := l.store(ctx); err != nil {
			poll.Sleep(ctx, retryPause)
			poll.Nudge(l.toStore)
		}
	}
}

func nudged(ctx context.Context, nudges <-chan struct{}) bool {
	select {
	case <-nudges:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

func (l *Log) store(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	for batch := range slices.Chunk(l.all(), batchSize) {
		if err := l.config.Store(ctx, Merge(entriesOf(batch))); err != nil {
			return err
		}
		l.mu.Lock()
		l.waiting = slices.Delete(l.waiting, 0, len(batch))
		l.mu.Unlock()
		for _, w := range batch {
			w.kept.set()
			w.saved.set()
			w.shared.set()
		}
		poll.Nudge(l.toSave)
	}
	return nil
}

// overdue reports whether etcd has been slow to take an entry, and another way of keeping it has yet to be tried.
func (w *waiting) overdue(way latch) bool { return !poll.Closed(way.done) && !time.Now().Before(w.due) }

// keepSaving touches no disk while etcd is well.
func (l *Log) keepSaving(ctx context.Context) {
	for onDisk := l.load(); nudged(ctx, l.toSave); {
		all := l.all()
		if !onDisk && !slices.ContainsFunc(all, func(w *waiting) bool { return w.overdue(w.saved) }) {
			continue
		}
		text, err := json.Marshal(entriesOf(all))
		if err == nil {
			err = l.config.Save(text)
		}
		if err != nil {
			slog.Warn("entries of the audit log that wait for etcd could not be saved", "err", err)
		}
		for _, w := range all {
			if err == nil {
				w.kept.set()
			}
			w.saved.set()
		}
		onDisk = len(all) > 0
	}
}

func (l *Log) keepSharing(ctx context.Context) {
	for nudged(ctx, l.toShare) {
		unshared := slices.DeleteFunc(l.all(), func(w *waiting) bool { return !w.overdue(w.shared) })
		kept := len(unshared) > 0 && l.config.Share(ctx, entriesOf(unshared))
		for _, w := range unshared {
			if kept {
				w.kept.set()
			}
			w.shared.set()
		}
	}
}

func (l *Log) load() (onDisk bool) {
	var entries []Entry
	text, err := l.config.Load()
	if err == nil {
		err = json.Unmarshal(text, &entries)
	}
	if err == nil {
		_, err = l.adopt(entries)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("entries of the audit log that waited for etcd could not be read", "err", err)
	}
	return len(entries) > 0
}
