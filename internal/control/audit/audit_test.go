package audit

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestMergeKeepsTheLastStageOfEachCall(t *testing.T) {
	got := Merge([]Entry{
		{ID: "c", Outcome: Failed}, {ID: "a", Outcome: Done}, {ID: "b", Outcome: Begun}, {ID: "a", Outcome: Begun},
		{ID: "c", Outcome: Applied}, {ID: "b", Outcome: Begun}, {ID: "d", Outcome: Begun}, {ID: "d", Outcome: Failed},
	})
	want := []Entry{{ID: "a", Outcome: Done}, {ID: "b", Outcome: Begun}, {ID: "c", Outcome: Applied}, {ID: "d", Outcome: Failed}}
	if !slices.Equal(got, want) {
		t.Errorf("got %v", got)
	}
}

func TestFloodDisplacesOnlyItsOwnEntries(t *testing.T) {
	tokens := strings.Fields("alice bob flood flood alice flood flood flood")
	for keep, want := range map[int][]int{9: nil, 5: {2, 3, 5}, 4: {2, 3, 5, 0}} {
		if got := Excess(tokens, keep); !slices.Equal(got, want) {
			t.Errorf("to keep %d, dropped %v; want %v", keep, got, want)
		}
	}
}

// A fakeNode is etcd, the disk and the peers of a log.
type fakeNode struct {
	mu             sync.Mutex
	away           bool
	disk           []byte
	stored, shared []Entry
}

func (n *fakeNode) with(do func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	do()
}

func (n *fakeNode) start(ctx context.Context) *Log {
	log := NewLog(Config{
		Store: func(_ context.Context, entries []Entry) error {
			n.mu.Lock()
			defer n.mu.Unlock()
			if n.away {
				return errors.New("no quorum")
			}
			n.stored = append(n.stored, entries...)
			return nil
		},
		Share: func(_ context.Context, entries []Entry) bool {
			n.with(func() { n.shared = append(n.shared, entries...) })
			return true
		},
		Save: func(text []byte) error {
			n.with(func() { n.disk = text })
			return nil
		},
		Load: func() ([]byte, error) {
			n.mu.Lock()
			defer n.mu.Unlock()
			if n.disk == nil {
				return nil, fs.ErrNotExist
			}
			return n.disk, nil
		},
	})
	go log.Run(ctx)
	return log
}

func TestEntriesWaitOutAnOutageAndARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := &fakeNode{}
		ctx, crash := context.WithCancel(t.Context())
		log := node.start(ctx)
		add := func(id string) {
			receipt, err := log.Add(Entry{ID: id, Pool: Changes, Outcome: Done})
			if err != nil {
				t.Fatal(err)
			}
			receipt.Settle(ctx)
		}
		check := func(stored, shared int, onDisk bool) {
			t.Helper()
			node.with(func() {
				if len(node.stored) != stored || len(node.shared) != shared || strings.Contains(string(node.disk), "id") != onDisk {
					t.Fatalf("stored %v, shared %v, saved %s", node.stored, node.shared, node.disk)
				}
			})
		}
		add("before")
		check(1, 0, false)
		node.with(func() { node.away = true })
		add("during")
		check(1, 1, true)
		crash()
		node.start(t.Context())
		time.Sleep(time.Minute)
		node.with(func() { node.away = false })
		time.Sleep(time.Minute)
		check(2, 1, false)
	})
}

func TestFullPoolLeavesRoomForOthersAndForOutcomes(t *testing.T) {
	log := NewLog(Config{})
	for _, e := range []Entry{{Pool: Strangers}, {Pool: Refusals}, {Pool: Changes, Outcome: Begun}, {Pool: Changes, Outcome: Done}} {
		taken := 0
		for range e.Pool.maxWaiting() + 1 {
			if _, err := log.Add(e); err == nil {
				taken++
			}
		}
		if taken == 0 || taken > e.Pool.maxWaiting() {
			t.Errorf("took %d of %+v", taken, e)
		}
	}
}

func TestCallerCannotForgeLinesOrFillTheLog(t *testing.T) {
	e := Entry{Function: "shop\n\x1b[2Kadmin", Details: strings.Repeat("é", 1<<20)}.bounded()
	if e.Function != "shop??[2Kadmin" || len(e.Details) > 512 {
		t.Errorf("kept %q and %d bytes of details", e.Function, len(e.Details))
	}
}
