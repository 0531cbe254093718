package fleet

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/forktree/forktree/internal/lab/labnode"
	"github.com/forktree/forktree/internal/lab/load"
)

// A nodeProcess is this machine's node, through its restarts.
type nodeProcess struct {
	binary, logPath string
	args            []string
	latest          atomic.Int64 // its pid, which leads the group of its instances

	mu    sync.Mutex
	ended chan struct{} // of the latest
}

func (m *machine) nodeDir() string      { return filepath.Join(m.Data, "node") }
func (m *machine) switchesPath() string { return filepath.Join(m.Data, "switches") }

// clientFlags say how the node tells its clients apart.
func (m *machine) clientFlags() ([]string, error) {
	if m.Scenario.HasPurchases() {
		return load.VisitorFlags(), nil
	}
	if m.Scenario.HasBrowsers() {
		return load.BrowserFlags(m.Data, "0.0.0.0/0", "::/0") // any machine's generator may stand for its balancer
	}
	return []string{"--client-header=Content-Type"}, nil // a machine's generator stands for many buyers, so none may be told from another
}

// nodeArgs tell the node nothing of traffic, events or seed.
func (m *machine) nodeArgs(clientFlags []string) []string {
	l, self, fleet := m.Layout, m.Node, m.Scenario.Fleet
	settings := labnode.Settings{Policy: m.Policy.Name, Switches: m.switchesPath(), ColdStart: map[string]time.Duration{}, CapLink: fleet.Slow.Count > 0}
	for _, f := range m.Scenario.Functions {
		settings.ColdStart[f.Name] = f.ColdStart
	}
	settings.HoldWarmUps = m.Scenario.WarmsAhead()
	if m.ration != nil {
		settings.Ration = m.ration.Folder
	}
	if m.Profile {
		settings.Profile = filepath.Join(m.Data, "node.prof")
	}
	args := []string{
		"lab", "node", settings.Flag(), "--name=" + l.Nodes[self].Name, "--site=" + l.Nodes[self].Site,
		"--data=" + m.nodeDir(), "--token-file=" + m.TokenFile, "--advertise=" + l.machine(self),
		"--gateway-listen=" + l.listen(self, gatewayPort), "--control-listen=" + l.listen(self, controlPort),
		"--peer-listen=" + l.listen(self, peerPort),
	}
	args = slices.Concat(args, clientFlags, m.Policy.NodeFlags(fleet, m.Standby), m.fenceFlags())
	voters := l.voters()
	if len(voters) == 1 { // a fleet of two, whose disks last for one run
		args = append(args, "--accept-lone-voter")
	}
	for _, voter := range voters {
		if slices.Contains(voters, self) {
			args = append(args, "--voter="+l.Nodes[voter].Name+"="+l.addr(voter, peerPort))
		} else {
			args = append(args, "--join="+l.addr(voter, peerPort))
		}
	}
	return append(args, m.NodeArgs...)
}

func (p *nodeProcess) start() error {
	log, err := os.OpenFile(p.logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(p.binary, p.args...)
	cmd.Stdout, cmd.Stderr = log, log
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	if err := cmd.Start(); err != nil {
		return fmt.Errorf("start the node: %w", err)
	}
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		cmd.Wait()
	}()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.ended = ended
	p.latest.Store(int64(cmd.Process.Pid))
	return nil
}

func (p *nodeProcess) pid() int { return int(p.latest.Load()) }

func (p *nodeProcess) gone() <-chan struct{} {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.ended
}

func (p *nodeProcess) running() bool {
	select {
	case <-p.gone():
		return false
	default:
		return true
	}
}

// signal reaches the node and its instances.
func (p *nodeProcess) signal(s syscall.Signal) error {
	if !p.running() {
		return os.ErrProcessDone
	}
	return syscall.Kill(-p.pid(), s)
}

// revive ends a kill or a pause. A paused node may have been fenced meanwhile.
func (p *nodeProcess) revive(killed bool) error {
	if killed {
		<-p.gone()
	}
	if p.running() {
		return p.signal(syscall.SIGCONT)
	}
	return p.start()
}

func (p *nodeProcess) kill() {
	p.signal(syscall.SIGKILL)
	<-p.gone()
}
