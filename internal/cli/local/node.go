package local

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/api/client"
	"github.com/forktree/forktree/internal/sys/panics"
	"github.com/forktree/forktree/internal/sys/poll"
)

// A Node is one node of a local cluster, running or not. Its methods are safe
// for concurrent use. Signals go to its instances too.
type Node struct {
	NodeSpec
	cluster *Cluster

	mu      sync.Mutex // guards process
	process process
}

// exitPatience allows for a killed process that is stuck in a disk sync.
const exitPatience = 30 * time.Second

// Dir is the node's data folder. It may be emptied or swapped while the node is down.
func (n *Node) Dir() string { return n.path("data") }

// StorageKey opens the copies in Dir.
func (n *Node) StorageKey() [32]byte { return n.cluster.StorageKey() }

// LogPath is the file to which every run of the node appends.
func (n *Node) LogPath() string { return n.path("log") }

// GatewayURL is where the node serves /function/.
func (n *Node) GatewayURL() string { return "http://" + n.GatewayAddr }

// ControlURL is where the node serves the control API and the dashboard.
func (n *Node) ControlURL() string {
	if strings.HasPrefix(n.ControlAddr, "127.") {
		return "http://" + n.ControlAddr
	}
	return "https://" + n.ControlAddr // Customize has moved it off loopback
}

// Client talks to this node alone.
func (n *Node) Client() *client.Node { return client.NewNode(n.ControlURL(), n.cluster.APIToken()) }

// PID is the id of the node's latest process, and of its process group.
func (n *Node) PID() int { return n.current().PID }

// Running is also true of a paused node.
func (n *Node) Running() bool { return n.current().alive() }

// Pause freezes the node and its instances.
func (n *Node) Pause() error { return n.signal(syscall.SIGSTOP) }

// Resume undoes Pause.
func (n *Node) Resume() error { return n.signal(syscall.SIGCONT) }

// Kill crashes the node, and returns once it and its instances are gone.
// Killing a dead node is no error.
func (n *Node) Kill() error {
	p := n.current()
	if err := p.signalGroup(syscall.SIGKILL); err != nil && !errors.Is(err, os.ErrProcessDone) && !errors.Is(err, syscall.ESRCH) {
		return fmt.Errorf("kill node %s (pid %d): %w", n.Name, p.PID, err)
	}
	if !eventually(exitPatience, func() bool { return !p.groupAlive() }) {
		return fmt.Errorf("node %s is still exiting; look at process group %d", n.Name, p.PID)
	}
	return nil
}

// Stop asks the node to shut down, and kills it if it has not within grace.
func (n *Node) Stop(grace time.Duration) error {
	if p := n.current(); p.alive() {
		syscall.Kill(p.PID, syscall.SIGTERM)
		p.signalGroup(syscall.SIGCONT)
		eventually(grace, func() bool { return !p.alive() })
	}
	return n.Kill()
}

// Restart kills the node if it runs, and starts it again with the same ports
// and folder. It does not wait for the node to be ready.
func (n *Node) Restart() error {
	if err := n.Kill(); err != nil {
		return err
	}
	return n.start()
}

// WaitReady returns once the node answers and knows all the others. It fails
// at once, with the end of the log, if the node exits.
func (n *Node) WaitReady(ctx context.Context) error {
	// Each answer lists all members, and all nodes may be asked at once, on the cores that they need to start.
	pause := max(25*time.Millisecond, time.Duration(len(n.cluster.Nodes))*2*time.Millisecond)
	for api := n.Client(); ; {
		attempt, cancel := context.WithTimeout(ctx, 2*time.Second)
		response, err := api.Members(attempt, &apiv1.MembersRequest{})
		cancel()
		if err == nil && len(response.Members) >= len(n.cluster.Nodes) {
			return nil
		}
		if !n.Running() {
			return fmt.Errorf("node %s exited; its log ends:\n%s", n.Name, n.LogTail(15))
		}
		if !poll.Sleep(ctx, pause) {
			return fmt.Errorf("node %s did not become ready: %w; its log ends:\n%s", n.Name, ctx.Err(), n.LogTail(15))
		}
	}
}

// LogTail returns the last lines of the node's log.
func (n *Node) LogTail(lines int) string {
	log, err := os.ReadFile(n.LogPath())
	if err != nil {
		return err.Error()
	}
	all := strings.Split(strings.TrimRight(string(log), "\n"), "\n")
	return strings.Join(all[max(0, len(all)-lines):], "\n")
}

// Panics returns what the node's log says of panics that it has survived.
func (n *Node) Panics() []string {
	log, _ := os.ReadFile(n.LogPath()) // a node that never started has none
	return panics.InLog(string(log))
}

func (n *Node) start() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process.alive() {
		return fmt.Errorf("node %s is already running", n.Name)
	}
	if err := os.MkdirAll(n.Dir(), 0o700); err != nil {
		return err
	}
	log, err := os.OpenFile(n.LogPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()

	argv := slices.Concat(n.Prefix, []string{n.Binary}, n.Subcommand, n.flags(), n.Args)
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = n.path(""), log, log
	cmd.Env = append(os.Environ(), n.Env...)
	if n.process, err = spawn(cmd, n.cluster.detach, n.cluster.ownSessions); err != nil {
		return fmt.Errorf("start node %s: %w", n.Name, err)
	}
	return writeJSON(n.path(processFile), n.process)
}

func (n *Node) flags() []string {
	flags := []string{
		"--name=" + n.Name, "--site=" + n.Site, "--data=" + n.Dir(),
		"--gateway-listen=" + n.GatewayAddr, "--control-listen=" + n.ControlAddr, "--peer-listen=" + n.PeerAddr,
		"--domain=localhost", "--token-file=" + n.cluster.path(tokenFile),
	}
	for _, other := range n.cluster.Nodes {
		if other.Voter {
			flags = append(flags, "--voter="+other.Name+"="+other.PeerAddr)
		}
	}
	if path := n.cluster.LinkModelPath(); path != "" {
		flags = append(flags, "--link-model="+path)
	}
	return flags
}

func (n *Node) signal(signal syscall.Signal) error {
	if err := n.current().signalGroup(signal); err != nil {
		return fmt.Errorf("signal node %s: %w", n.Name, err)
	}
	return nil
}

func (n *Node) current() process {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.process
}

func (n *Node) path(file string) string { return n.cluster.path(filepath.Join(n.Name, file)) }
