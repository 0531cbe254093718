package process

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/runtime"
)

const (
	// tellUnreadyAfter is how long a server gives one status at its ready path before whoever deploys is told.
	tellUnreadyAfter = 2 * time.Second
	// A server that does nothing but give a fault there is given up after a part of warmup_timeout, but no sooner than leastFaultPatience.
	faultPatienceOneIn, leastFaultPatience = 12, 10 * time.Second
)

// notYet are the statuses with which servers and their proxies ask for time. Any other that does not mean ready is a fault.
var notYet = []int{
	http.StatusTooEarly, http.StatusTooManyRequests, http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout,
}

type watcherKey struct{}

// withWatcher marks a start that somebody waits for. Others get all of warmup_timeout, since nobody could mend their program.
func withWatcher(ctx context.Context, progress runtime.Progress) context.Context {
	return context.WithValue(ctx, watcherKey{}, progress)
}

// An unreadiness follows what a starting server answers until it is ready.
type unreadiness struct {
	in      *instance
	watcher runtime.Progress // nil if there is none

	status    int
	since     time.Time // it has given that status
	told      bool
	idle      time.Duration // for which it has given it, and had nothing else to do
	busyLooks int           // in a row
}

func (in *instance) followUnreadiness(ctx context.Context) *unreadiness {
	watcher, _ := ctx.Value(watcherKey{}).(runtime.Progress)
	return &unreadiness{in: in, watcher: watcher}
}

// pause takes each answer that does not mean ready, and returns when it is time to ask again. After an error it is not worth that.
func (u *unreadiness) pause(answer abi.Response) error {
	in := u.in
	if answer.Status != u.status {
		*u = unreadiness{in: in, watcher: u.watcher, status: answer.Status, since: time.Now()}
	}
	if u.watcher == nil || u.status == 0 || time.Since(u.since) < tellUnreadyAfter {
		time.Sleep(readyPeriod)
		return nil
	}
	if !u.told {
		u.told = true
		u.watcher.Step(fmt.Sprintf("waiting, since the server answers GET %s with %d: %.200q", in.fn.ReadyPath(), u.status, in.output.Redact(string(answer.Body))))
	}
	time.Sleep(longestReadyPeriod)
	if slices.Contains(notYet, u.status) {
		return nil
	}
	u.idle, u.busyLooks = u.idle+longestReadyPeriod, u.busyLooks+1
	if busy, _ := in.cell.Activity(); !busy && !in.calls.Busy() {
		u.busyLooks = 0
	} else if u.busyLooks > 1 { // one look may meet a timer or a collection
		u.idle = 0
	}
	if patience := max(in.fn.WarmupTimeout/faultPatienceOneIn, leastFaultPatience); tellUnreadyAfter+u.idle >= patience {
		return fmt.Errorf("it has answered GET %s with %d for %v, and has done nothing else; mend that, "+
			"or if it only needs time, have it answer 503 meanwhile", in.fn.ReadyPath(), u.status, patience)
	}
	return nil
}
