package fleet

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/lab/check"
	"github.com/forktree/forktree/internal/lab/host"
	"github.com/forktree/forktree/internal/lab/power"
	"github.com/forktree/forktree/internal/lab/report"
	"github.com/forktree/forktree/internal/lab/scenario"
	"github.com/forktree/forktree/internal/peer/transport"
	"github.com/forktree/forktree/internal/sys/poll"
)

// A node's fencing commands call its own harness. That asks the victim's, which stands for the machine's management
// controller and can do only these two things, to its own node. Each is named for the node's flag.
const turnOff, confirmOff = "fence-command", "fence-confirm-command"

const powerPatience = 10 * time.Second

func (m *machine) openPower() error {
	m.powerSwitches = map[string]*power.Switch{}
	for command, wanted := range map[string]bool{turnOff: m.Scenario.Fleet.FenceAfter > 0, confirmOff: m.ConfirmPower} {
		if !wanted {
			continue
		}
		dir, err := filepath.Abs(filepath.Join(m.Data, command))
		if err = errors.Join(err, os.MkdirAll(dir, 0o700)); err != nil {
			return err
		}
		opened, err := power.Open(dir)
		if err != nil {
			return fmt.Errorf("make the fencing command: %w", err)
		}
		m.powerSwitches[command] = opened
	}
	return nil
}

func (m *machine) closePower() {
	for _, s := range m.powerSwitches {
		s.Close()
	}
}

func (m *machine) fenceFlags() (flags []string) {
	for command, s := range m.powerSwitches {
		flags = append(flags, "--"+command+"="+s.Program)
	}
	if after := m.Scenario.Fleet.FenceAfter; after > 0 {
		flags = append(flags, "--fence-after="+after.String())
	}
	return flags
}

// powerKey travels in the clear, so it opens nothing else.
func (m *machine) powerKey() string {
	return fmt.Sprintf("%x", sha256.Sum256([]byte("the lab's power switch "+m.token)))
}

// servePower passes on the node's commands and carries out other nodes', until ctx ends.
func (m *machine) servePower(ctx context.Context) {
	if len(m.powerSwitches) == 0 {
		return
	}
	listener, err := transport.TCP{}.Listen(m.Layout.listen(m.Node, powerPort))
	if err != nil {
		m.note("it cannot be fenced: %v", err)
		return
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	for command, s := range m.powerSwitches {
		tasks.Go(func() { s.Serve(ctx, func(node string) error { return m.askPower(ctx, command, node) }) })
	}
	server := &http.Server{ReadHeaderTimeout: powerPatience, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		command := r.URL.Path[min(1, len(r.URL.Path)):]
		if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte(m.powerKey())) != 1 || m.powerSwitches[command] == nil {
			http.Error(w, "that is no command of this run", http.StatusForbidden)
		} else if err := m.obey(ctx, command, &tasks); err != nil {
			http.Error(w, err.Error(), http.StatusConflict)
		}
	})}
	go server.Serve(listener)
	<-ctx.Done()
	closing, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
	defer cancel()
	server.Shutdown(closing)
}

func (m *machine) askPower(ctx context.Context, command, name string) error {
	node := slices.IndexFunc(m.Layout.Nodes, func(n scenario.Node) bool { return n.Name == name })
	if node < 0 {
		return fmt.Errorf("there is no node %q", name)
	}
	ctx, cancel := context.WithTimeout(ctx, powerPatience)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+m.Layout.addr(node, powerPort)+"/"+command, nil)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", m.powerKey())
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if why, _ := io.ReadAll(io.LimitReader(response.Body, 200)); response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %q", response.Status, why)
	}
	return nil
}

// obey returns nil only once the node and all its instances are gone. A node that a fault holds down comes back
// when that fault ends, and any other after power.BootTime.
func (m *machine) obey(ctx context.Context, command string, tasks *sync.WaitGroup) error {
	m.lifecycle.Lock()
	defer m.lifecycle.Unlock()
	if command == confirmOff && m.process.running() {
		return errors.New("it is on")
	}
	began := time.Now()
	if command == turnOff && !m.checker.Down(m.summary.Node) {
		m.note("it was fenced at %v, when no fault held it down", m.now().Round(time.Millisecond))
		over := m.checker.Struck(check.Fault{Kind: check.Kill, Nodes: []string{m.summary.Node}, Began: began})
		tasks.Go(func() { m.reboot(ctx, over) })
	}
	m.process.kill()
	for host.GroupRuns(m.process.pid()) {
		if !poll.Sleep(ctx, 10*time.Millisecond) {
			return ctx.Err()
		}
	}
	m.update(func(s *Summary) { s.FencedAtS = append(s.FencedAtS, report.Seconds(began.Sub(m.zero))) })
	return nil
}

func (m *machine) reboot(ctx context.Context, over func()) {
	if !poll.Sleep(ctx, power.BootTime) {
		return
	}
	m.lifecycle.Lock()
	defer m.lifecycle.Unlock()
	if err := m.process.revive(true); err != nil {
		m.note("it could not be started after it was fenced: %v", err)
	}
	over()
}
