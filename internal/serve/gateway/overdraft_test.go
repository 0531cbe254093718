package gateway

import (
	"fmt"
	"net/http"
	"os"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"
)

// holdUpShedding stands for a search for stalled clients that has lost its processor.
func holdUpShedding(t *testing.T, b *Budget) {
	b.mu.Lock()
	t.Cleanup(b.mu.Unlock)
}

func waitingForBudget() int {
	stacks := make([]byte, 8<<20)
	count := 0
	for stack := range strings.SplitSeq(string(stacks[:runtime.Stack(stacks, true)]), "\n\n") {
		if strings.Contains(stack, "[sync.Mutex.Lock") && strings.Contains(stack, "(*Budget).") {
			count++
		}
	}
	return count
}

func TestLongHeadersThatWaitToBeRefusedLeaveTheOverdraftToBuyers(t *testing.T) {
	s := newShop(t, false, Options{})
	var crowd []caller
	for range 100 {
		crowd = append(crowd, call(t, s.Server, postToF))
	}
	await(t, "all have begun", func() bool { return s.budget.held.Load() >= int64(len(crowd))*(connectionBytes+leastExchangeBytes) })
	s.budget.limit.Store(24 << 20)
	s.budget.add(s.budget.limit.Load() - s.budget.held.Load())

	holdUpShedding(t, s.budget)
	for i, c := range crowd {
		fmt.Fprint(c, strings.Repeat("A: b\r\n", 1000))
		if i%20 == 19 {
			await(t, "they wait", func() bool { return waitingForBudget() > i })
		}
	}
	if !s.budget.admits(smallRequest) {
		t.Errorf("a buyer would be refused: %d bytes are held, of %d", s.budget.held.Load(), s.budget.limit.Load())
	}
}

func TestHogsRequestsInHTTP2CountWhileTheyWaitForTheBudget(t *testing.T) {
	s := newStreamShop(t, false, Options{})
	f := frameTo(t, s.Server, 1<<20)
	f.ask("GET", "/function/f/buy", true)
	if got := f.outcome(); got != "200" {
		t.Fatal(got)
	}
	expectBody(t, s.visitor(t, 1, false).post(t, "/buy", nil), http.StatusOK, "")
	s.budget.limit.Store(2 << 20)

	holdUpShedding(t, s.budget)
	for range 200 {
		f.ask("POST", "/function/f/count", false)
	}
	if !f.awaitClose() {
		t.Errorf("%d requests were admitted, and the budget counts %d bytes", waitingForBudget(), s.budget.held.Load())
	}
}

// awaitClose reports whether the server hangs up before the client's deadline.
func (f *framer) awaitClose() bool {
	for {
		if _, err := f.ReadFrame(); err != nil {
			return !os.IsTimeout(err)
		}
	}
}

func TestBuyerIsNotRefusedForStalledClientsThatAreAboutToBeShed(t *testing.T) {
	s := newShop(t, false, Options{})
	const stalled = 100
	for range stalled {
		call(t, s.Server, postToF)
	}
	await(t, "all have stalled", func() bool {
		s.budget.mu.Lock()
		defer s.budget.mu.Unlock()
		_, found, _ := s.budget.suspects(time.Now())
		return len(found) == stalled
	})
	s.budget.mu.Lock()
	release := sync.OnceFunc(s.budget.mu.Unlock)
	defer release()
	s.budget.limit.Store(s.budget.held.Load() / 2)
	admitted := make(chan bool, 1)
	go func() { admitted <- s.budget.admits(smallRequest) }()
	await(t, "the buyer has asked", func() bool { return len(admitted) > 0 || waitingForBudget() > 0 })
	if release(); !<-admitted {
		t.Error("the buyer was refused")
	}
}
