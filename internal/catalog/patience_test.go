package catalog

import (
	"testing"
	"time"
)

// Such a node would be four times as slow as the others to leave a frozen voter.
func TestNodeThatStartedBeforeTheVotersLosesItsLongPatience(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0)
	joined := make(chan client, 1)
	go func() {
		early, err := c.tryJoin("early")
		if err != nil {
			t.Error(err)
		}
		joined <- early
	}()
	time.Sleep(time.Second) // several tries fail
	c.start()
	early := <-joined
	if t.Failed() {
		return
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
