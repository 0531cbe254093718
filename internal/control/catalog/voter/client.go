package voter

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/forktree/forktree/internal/peer/transport"
)

// On clientProtocol a node sends what it has Seen, and the voter a verdict of
// one byte. After verdictOK, the connection carries etcd's gRPC.
const (
	clientProtocol = "etcd-client/1"

	verdictOK         = 'y'
	verdictNotYet     = 'n'
	verdictRolledBack = 'r'
)

// objectionTime is how long a lone voter, which has no other disk to check its
// own against, listens to running nodes before it serves anyone.
const objectionTime = 600 * time.Millisecond

// ErrRolledBack means that the voter lacks writes which the caller has seen.
var ErrRolledBack = errors.New("the voter has lost writes")

// Seen is how far a client knows the store to have got. Zero is nowhere.
type Seen struct {
	Cluster  uint64
	Term     uint64
	Revision int64
}

// AheadOf reports whether a store that is now at other must have lost writes.
func (s Seen) AheadOf(other Seen) bool {
	return s.Revision > 0 && (s.Cluster != other.Cluster || s.Revision > other.Revision)
}

// Dial returns a connection on which another node's voter speaks etcd's gRPC.
func Dial(ctx context.Context, t *transport.Transport, name, addr string, seen Seen) (net.Conn, error) {
	conn, err := t.Dial(ctx, name, addr, clientProtocol)
	if err != nil {
		return nil, err
	}
	stop := context.AfterFunc(ctx, func() { conn.Close() })
	var verdict [1]byte
	if err = binary.Write(conn, binary.BigEndian, seen); err == nil {
		_, err = io.ReadFull(conn, verdict[:])
	}
	switch {
	case !stop():
		err = ctx.Err()
	case err != nil:
	case verdict[0] == verdictOK:
		return conn, nil
	case verdict[0] == verdictRolledBack:
		err = ErrRolledBack
	default:
		err = errRecovering
	}
	conn.Close()
	return nil, fmt.Errorf("voter %s: %w", name, err)
}

// DialLocal is Dial for the voter's own node.
func (v *Voter) DialLocal(ctx context.Context, seen Seen) (net.Conn, error) {
	if len(v.names) == 1 {
		if err := v.hear(ctx, v.config.Name, seen); err != nil {
			return nil, err
		}
	}
	return v.dialChild(ctx, clientSocket)
}

func (v *Voter) serveClient(remote net.Conn, peer string) {
	defer remote.Close()
	ctx, cancel := context.WithTimeout(v.lifetime, silence)
	defer cancel()
	remote.SetDeadline(time.Now().Add(silence))
	var seen Seen
	err := binary.Read(remote, binary.BigEndian, &seen)
	if err == nil && len(v.names) == 1 {
		err = v.hear(ctx, peer, seen)
	}
	var local net.Conn
	if err == nil {
		local, err = v.dialChild(ctx, clientSocket)
	}
	// If a verdict cannot be written, the connection's next use fails too.
	switch {
	case errors.Is(err, ErrRolledBack):
		remote.Write([]byte{verdictRolledBack})
	case err != nil:
		remote.Write([]byte{verdictNotYet})
	default:
		remote.Write([]byte{verdictOK})
		remote.SetDeadline(time.Time{})
		splice(local, remote)
	}
}

// hear checks a lone voter's disk against what a node has seen, and returns
// when the voter may serve. An objection in time stops the voter, and the node
// carries on. A late one stops the node, as the store has moved on without it.
func (v *Voter) hear(ctx context.Context, node string, seen Seen) error {
	c := v.child.Load()
	if c == nil {
		return errRecovering
	}
	select {
	case <-c.caughtUp:
	case <-c.exited:
		return errRecovering
	case <-ctx.Done():
		return ctx.Err()
	}
	start := c.status().Start
	objects := (seen.Cluster != start.Cluster || seen.Term != start.Term) && seen.AheadOf(start)
	wait := objectionTime - time.Since(c.caughtUpAt)
	switch {
	case objects && (wait <= 0 || v.config.Recover) && v.lifetime.Err() == nil:
		return ErrRolledBack
	case objects:
		v.end()
		v.config.Fail(fmt.Errorf("the only voter's disk is older than what node %s has seen; "+
			"check its --voter flags and its volume, or restore it, or to give up what is missing, start it once with --recover-catalog", node))
	}
	select {
	case <-time.After(wait):
	case <-ctx.Done():
		return ctx.Err()
	}
	return v.lifetime.Err()
}
