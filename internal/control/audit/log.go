package audit

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"time"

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

// maxWaiting bounds the entries of a pool that one node holds for etcd.
func (p Pool) maxWaiting() int { return p.Kept() / 4 }

// ErrFull means that an entry was not recorded.
var ErrFull = errors.New("too many entries of the audit log are waiting for etcd")

// Config connects a Log to its node.
type Config struct {
	// Store writes entries to etcd. It may be given one more than once.
	Store func(context.Context, []Entry) error
	// Share hands entries to the Adopt of some other nodes, if any answer.
	Share func(context.Context, []Entry)
	// Save replaces what Load returns, also after a restart.
	Save func([]byte) error
	Load func() ([]byte, error)
}

// A Log holds a node's entries until etcd has them. It is safe for concurrent use.
type Log struct {
	config           Config
	toStore, toSpool chan struct{}

	mu      sync.Mutex
	waiting []*waiting // oldest first
}

type waiting struct {
	Entry
	adopted bool
	safe    chan struct{} // closed once etcd has it, or it has been saved and shared as far as that is possible
	settle  func()        // closes safe
}

// NewLog returns a log that stores nothing until it is run.
func NewLog(config Config) *Log {
	return &Log{config: config, toStore: make(chan struct{}, 1), toSpool: make(chan struct{}, 1)}
}

// Add never blocks. The channel is closed once the entry is as safe as it can be made for now.
func (l *Log) Add(e Entry) (safe <-chan struct{}, err error) { return l.add(e, false) }

// Adopt takes on entries that another node could not store.
func (l *Log) Adopt(entries []Entry) (err error) {
	for _, e := range entries {
		if _, full := l.add(e, true); full != nil {
			err = full
		}
	}
	return err
}

func (l *Log) add(e Entry, adopted bool) (<-chan struct{}, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	inPool := 0
	for _, w := range l.waiting {
		if w.Pool == e.Pool {
			inPool++
		}
	}
	// Calls stop beginning early, which leaves room for the outcomes of those that have begun.
	if limit := e.Pool.maxWaiting(); inPool >= limit || e.Outcome == Begun && inPool >= limit*4/5 {
		return nil, ErrFull
	}
	w := &waiting{Entry: e.bounded(), adopted: adopted, safe: make(chan struct{})}
	w.settle = sync.OnceFunc(func() { close(w.safe) })
	l.waiting = append(l.waiting, w)
	poll.Nudge(l.toStore)
	poll.Nudge(l.toSpool)
	return w.safe, nil
}

// Waiting returns the entries that etcd is not known to have.
func (l *Log) Waiting() []Entry { return entriesOf(l.all()) }

// Settle returns once all entries so far are as safe as they can be made for now, or ctx ends.
func (l *Log) Settle(ctx context.Context) {
	for _, w := range l.all() {
		select {
		case <-w.safe:
		case <-ctx.Done():
		}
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

// Run returns when ctx ends. A disk that hangs does not keep entries from etcd.
func (l *Log) Run(ctx context.Context) {
	var spooling sync.WaitGroup
	defer spooling.Wait()
	spooling.Go(func() { l.keepSpooling(ctx) })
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
			w.settle()
		}
		poll.Nudge(l.toSpool)
	}
	return nil
}

// keepSpooling saves and shares the entries that etcd is slow to take. While etcd is well it touches no disk.
func (l *Log) keepSpooling(ctx context.Context) {
	onDisk := l.load()
	for nudged(ctx, l.toSpool) {
		patience, cancel := context.WithTimeout(ctx, storePatience)
		l.Settle(patience)
		late := patience.Err() != nil
		cancel()
		if ctx.Err() == nil && (late || onDisk) {
			onDisk = l.spool(ctx)
		}
	}
}

func (l *Log) spool(ctx context.Context) (onDisk bool) {
	all := l.all()
	unshared := slices.DeleteFunc(slices.Clone(all), func(w *waiting) bool { return w.adopted || poll.Closed(w.safe) })
	var sharing sync.WaitGroup
	if len(unshared) > 0 {
		sharing.Go(func() { l.config.Share(ctx, entriesOf(unshared)) })
	}
	text, err := json.Marshal(entriesOf(all))
	if err == nil {
		err = l.config.Save(text)
	}
	if err != nil {
		slog.Warn("entries of the audit log that wait for etcd could not be saved", "err", err)
	}
	sharing.Wait()
	for _, w := range all {
		w.settle()
	}
	return len(all) > 0
}

func (l *Log) load() (onDisk bool) {
	var entries []Entry
	text, err := l.config.Load()
	if err == nil {
		err = json.Unmarshal(text, &entries)
	}
	if err == nil {
		err = l.Adopt(entries)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("entries of the audit log that waited for etcd could not be read", "err", err)
	}
	return len(entries) > 0
}
