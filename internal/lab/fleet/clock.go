package fleet

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"time"

	"github.com/forktree/forktree/internal/lab/report"
	"github.com/forktree/forktree/internal/peer/transport"
	"github.com/forktree/forktree/internal/sys/poll"
)

// A fleetClock is the one on which all machines' records are compared: that of
// the last node's machine. Machines' own can be tens of milliseconds apart,
// which is enough to make a kill seem later than the connections that it broke.
// It runs on the monotonic clock, so a test may set the wall clock.
type fleetClock struct {
	born   time.Time
	offset time.Duration
}

func (c fleetClock) at(t time.Time) time.Time { return c.born.Round(0).Add(t.Sub(c.born) + c.offset) }

// steady returns one of this process's readings on the fleet's clock.
func (m *machine) steady(t time.Time) time.Time {
	if t.IsZero() {
		return t
	}
	return m.clock.at(t).Truncate(time.Microsecond)
}

func (m *machine) timekeeper() int { return len(m.Layout.Nodes) - 1 }

// serveFleetClock answers every byte with the time, until ctx ends.
func (m *machine) serveFleetClock(ctx context.Context) error {
	if m.Node != m.timekeeper() {
		return nil
	}
	listener, err := transport.TCP{}.Listen(m.Layout.listen(m.Node, probePort))
	if err != nil {
		return fmt.Errorf("serve the time: %w", err)
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	go serveEach(listener, func(conn net.Conn) {
		for {
			if _, err := conn.Read(make([]byte, 1)); err != nil {
				return
			}
			binary.Write(conn, binary.BigEndian, m.clock.at(time.Now()).UnixNano())
		}
	})
	return nil
}

func (m *machine) readFleetClock(ctx context.Context) {
	const attempts = 10
	var err error
	for attempt := 0; m.Node != m.timekeeper() && attempt < attempts; attempt++ {
		if m.clock.offset, err = measureOffset(ctx, m.Layout.addr(m.timekeeper(), probePort), m.clock.born); err == nil || !poll.Sleep(ctx, time.Second) {
			break
		}
	}
	if m.summary.ClockS = report.Seconds(m.clock.offset); err != nil {
		m.Log.Warn("the fleet's clock could not be read, so the run will be invalid", "err", err)
		m.summary.ClockError = err.Error()
	}
}

// measureOffset trusts the quickest of several round trips, and takes its two
// halves to be equal.
func measureOffset(ctx context.Context, addr string, born time.Time) (offset time.Duration, err error) {
	const trips, apart, patience = 15, 100 * time.Millisecond, 20 * time.Second
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	conn, err := transport.TCP{}.Dial(ctx, addr)
	if err != nil {
		return 0, err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	quickest := patience
	for range trips {
		var theirs int64
		sent := time.Now()
		conn.Write([]byte{0})
		if err := binary.Read(conn, binary.BigEndian, &theirs); err != nil {
			return 0, err
		}
		if trip := time.Since(sent); trip < quickest {
			quickest, offset = trip, time.Unix(0, theirs).Sub(fleetClock{born: born}.at(sent.Add(trip/2)))
		}
		poll.Sleep(ctx, apart)
	}
	return offset, nil
}
