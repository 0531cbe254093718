package audit

import (
	"context"
	"errors"
	"io/fs"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/forktree/forktree/internal/control/access"
)

func TestAdoptedEntryIsOnDiskBeforeItIsConfirmed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, began := &fakeNode{away: true}, time.Now()
		err := node.start(t.Context()).Adopt(t.Context(), []Entry{{ID: "theirs", Pool: Changes, Outcome: Begun}})
		node.with(func() {
			if err != nil || !strings.Contains(string(node.disk), "theirs") || time.Since(began) > 0 {
				t.Errorf("it returned %v after %v, with %q on disk", err, time.Since(began), node.disk)
			}
		})
	})
}

func TestEntriesAreKeptOnlyByOtherNodesWhileTheDiskFailsOrHangs(t *testing.T) {
	for _, c := range []struct{ hangs, shared bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		synctest.Test(t, func(t *testing.T) {
			log := NewLog(Config{
				Store: func(context.Context, []Entry) error { return errors.New("no quorum") },
				Share: func(context.Context, []Entry) bool { return c.shared },
				Load:  func() ([]byte, error) { return nil, fs.ErrNotExist },
				Save: func([]byte) error {
					if c.hangs {
						<-t.Context().Done()
					}
					return errors.New("no space")
				},
			})
			go log.Run(t.Context())
			for range 2 {
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				receipt, _ := log.Add(Entry{Pool: Changes, Outcome: Begun})
				if err := receipt.Kept(ctx); (err == nil) != c.shared {
					t.Errorf("%+v: got %v", c, err)
				}
				cancel()
			}
		})
	}
}

func TestNamedTokensLeaveRoomForTheClustersOwn(t *testing.T) {
	log := NewLog(Config{})
	for range Changes.maxWaiting() {
		log.Add(Entry{Pool: Changes, Token: "ci", Outcome: Done})
	}
	if _, err := log.Add(Entry{Pool: Changes, Token: access.ClusterName, Outcome: Begun}); err != nil {
		t.Error(err)
	}
}
