package catalog

import (
	"testing"
	"time"
)

// A node that started before the voters would otherwise be four times as slow
// as the others to leave a frozen one.
func TestLongPatienceShrinksWhileTheServerIsQuick(t *testing.T) {
	t.Parallel()
	early := newCluster(t, 1, 0).start().join("early")
	if s, _ := early.current.get(); s != nil {
		s.waitFor.Store(int64(maxPatience))
	}
	eventually(t, "the least patience", func() bool {
		s, _ := early.current.get()
		return s != nil && s.patience() == minPatience
	})
}

func TestPatienceStaysLongWithASlowServer(t *testing.T) {
	if got := shrink(maxPatience, time.Second); got != maxPatience {
		t.Errorf("patience fell to %v", got)
	}
}
