package process

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/runtime/process/jail"
)

// proxies run none of the function's code, so a hook means nothing to them. Any other program on the port may
// act on a hook that it also passes on, and nothing outside it shows whether it does.
var proxies = []string{"nginx", "haproxy", "caddy", "traefik", "envoy"}

// proxied reports whether only a proxy holds the port, with one process behind it.
func (l listeners) proxied(cell *jail.Cell) bool {
	if len(l.behind) != 1 {
		return false
	}
	for pid := range l.onPort {
		if !slices.Contains(proxies, cell.Process(pid).Name) {
			return false
		}
		if mapped, _ := os.ReadFile(cell.Path(fmt.Sprintf("/proc/%d/maps", pid))); bytes.Contains(mapped, []byte("/libluajit")) {
			return false // OpenResty does run it
		}
	}
	return len(l.onPort) > 0
}

// A proxiedServer is the process behind a proxy. Its script may start it again at any time, unseen by the proxy's clients.
type proxiedServer struct {
	in *instance

	mu        sync.Mutex // guards the rest
	hooked    string     // the jail.Process.ID of the last to get the after-clone hook
	listeners []innerListener
	failure   error
}

// hook takes the listeners of one process.
func (s *proxiedServer) hook(listeners []innerListener) error {
	s.listeners = listeners
	if id := s.in.cell.Process(listeners[0].PID).ID(); id != s.hooked {
		s.hooked = id
		return s.in.callAfterClone(s.in.client)
	}
	return nil
}

// await returns once the process that listens behind the proxy has answered the hook. It may be called on nil.
func (s *proxiedServer) await() (waited bool, _ error) {
	if s == nil {
		return false, nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failure != nil || slices.ContainsFunc(s.listeners, func(l innerListener) bool { return l.isOpen(s.in.cell) }) {
		return false, s.failure
	}
	if s.failure = s.hookSuccessor(); s.failure != nil {
		fmt.Fprintf(s.in.output, "forktree: the server behind the proxy ended, and %v\n", s.failure)
	}
	return true, s.failure
}

func (s *proxiedServer) hookSuccessor() error {
	in := s.in
	elsewhere := func(l innerListener) bool {
		return !slices.ContainsFunc(s.listeners, func(old innerListener) bool { return placeOf(old.address) == placeOf(l.address) })
	}
	for until := time.Now().Add(in.fn.Timeout); in.cell.Err() == nil && time.Now().Before(until); time.Sleep(readyPeriod) {
		if found := slices.DeleteFunc(in.listeners().inner, elsewhere); len(found) > 0 {
			if _, err := in.awaitReady(in.runtime.ctx, time.Until(until)); err != nil {
				return err
			}
			return s.hook(found)
		}
	}
	return cmp.Or(in.cell.Err(), errors.New("no other took its place within the manifest's timeout"))
}
