package voter

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/sys/poll"
	"github.com/forktree/forktree/internal/sys/rawio"
)

const raftProtocol = "etcd-raft/1"

// The child's own sockets.
const (
	clientSocket    = "client"
	committedSocket = "committed"
)

// dialTimeout is short so that raft is back soon after a partition heals.
const dialTimeout = 2 * time.Second

// raftSocket is where etcd looks for a member, relative to its working
// directory: its own listener, or a tunnel to another voter. etcd wants a name
// of the form host:port.
func raftSocket(id uint64) string { return fmt.Sprintf("voter%d:1", id) }

// openTunnels opens those that are not open yet. It is not part of Start, because it writes
// to the disk, and a voter that cannot must still let the others read it.
func (v *Voter) openTunnels() error {
	if err := os.MkdirAll(filepath.Join(v.folder.path, socketsDir), 0o700); err != nil {
		return err
	}
	for i, name := range v.names {
		if name == v.config.Name || slices.Contains(v.tunnels, name) {
			continue
		}
		listener, err := listen(v.folder.socket(raftSocket(uint64(i + 1))))
		if err != nil {
			return fmt.Errorf("make a socket in %s: %w", v.folder.path, err)
		}
		v.tunnels = append(v.tunnels, name)
		v.workers.Go(func() { v.runTunnel(listener, name) })
		v.workers.Go(func() {
			<-v.lifetime.Done()
			listener.Close()
		})
	}
	return nil
}

func (v *Voter) runTunnel(listener net.Listener, name string) {
	for v.lifetime.Err() == nil {
		local, err := listener.Accept()
		if err != nil {
			poll.Sleep(v.lifetime, 20*time.Millisecond)
			continue
		}
		go func() {
			defer local.Close()
			if remote, err := v.dialVoter(name, raftProtocol); err == nil {
				splice(local, remote)
			}
		}()
	}
}

func (v *Voter) serveRaft(remote net.Conn) {
	defer remote.Close()
	if local, err := v.dialChild(v.lifetime, raftSocket(v.id)); err == nil {
		splice(local, remote)
	}
}

func (v *Voter) votersOnly(serve func(net.Conn)) func(net.Conn, string) {
	return func(conn net.Conn, peer string) {
		if _, ok := v.config.Voters[peer]; !ok {
			conn.Close()
			return
		}
		serve(conn)
	}
}

func (v *Voter) dialVoter(name, proto string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(v.lifetime, dialTimeout)
	defer cancel()
	return v.config.Transport.Dial(ctx, name, v.config.Voters[name], proto)
}

var errRecovering = errors.New("the voter is still recovering")

func (v *Voter) dialChild(ctx context.Context, socket string) (net.Conn, error) {
	if v.child.Load() == nil {
		return nil, errRecovering
	}
	var dialer net.Dialer
	return dialer.DialContext(ctx, "unix", v.folder.socket(socket))
}

// splice copies both ways until either ends, and closes both.
func splice(local, remote net.Conn) {
	local = rawio.Wrap(local.(*net.UnixConn)) // heartbeats are most of what an idle voter does
	pour := func(to, from net.Conn) {
		// Hiding the types keeps io.Copy to this buffer: a voter holds two for
		// each node in the fleet.
		io.CopyBuffer(struct{ io.Writer }{to}, struct{ io.Reader }{from}, make([]byte, 16<<10))
		to.Close()
		from.Close()
	}
	go pour(local, remote)
	pour(remote, local)
}
