package link

import (
	"context"
	"net"
	"slices"
)

// spareLife is how long a spare is kept. The other end soon hangs up on it.
const spareLife = helloTimeout * 8 / 10

// A spare is a connection to a stripe's next source, dialled while the parent
// is still well. It spares an orphan two of the three round trips of a move.
// It says nothing until it is used, so it takes no slot and no stream.
type spare struct {
	node    string
	conn    chan net.Conn // offers the connection; closed once there is none to be had
	discard func()
}

// dialSpare replaces a stripe's spare, now that parent has accepted it.
func (f *Fetch) dialSpare(ctx context.Context, stripe int, parent string) {
	if old := f.spares[stripe]; old != nil {
		old.discard()
		f.spares[stripe] = nil
	}
	if stripe >= len(f.feed.Stripes) {
		return
	}
	sources := f.feed.Stripes[stripe]
	next := slices.Index(sources, parent) + 1
	if next == 0 || next == len(sources) || sources[next] == f.client.Self {
		return
	}
	s := &spare{node: sources[next], conn: make(chan net.Conn)}
	ctx, s.discard = context.WithTimeout(ctx, spareLife)
	f.spares[stripe] = s
	f.running.Go(func() {
		defer close(s.conn)
		defer s.discard()
		conn, err := f.client.Dial(ctx, s.node, false)
		if err != nil {
			return
		}
		select {
		case s.conn <- conn:
		case <-ctx.Done():
			conn.Close()
		}
	})
}

// dial takes the stream's spare if it has one that works out, or dials anew.
func (s *stream) dial(lazy bool) (net.Conn, error) {
	if s.spare != nil {
		select {
		case conn, ok := <-s.spare.conn:
			if ok {
				return conn, nil
			}
		case <-s.ctx.Done():
			return nil, s.ctx.Err()
		}
	}
	return s.fetch.client.Dial(s.ctx, s.node, lazy)
}
