package fleet

import (
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"text/tabwriter"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/lab/bench"
	"github.com/forktree/forktree/internal/transport"
)

// A probe's steps follow the wall clock, so that all machines take each
// together. Each machine then sends and receives at once, as a relay does.
const (
	nearAt, farAt, fillAt = time.Second, 5 * time.Second, 9 * time.Second
	sendFor               = 3 * time.Second
	pings                 = 9
	probeFillBytes        = 600 << 20

	echo, discard = 'e', 'd'
)

// A Probe is one machine's measure of its links and its memory.
type Probe struct {
	Node string `json:"node"`
	// Near is to the next node of the site, and Far to one of the next site.
	Near Path `json:"near"`
	Far  Path `json:"far"`
	// Megabytes a second into memory that was never used, and into it again.
	FreshFillMB   float64 `json:"fresh_fill_mb_s"`
	TouchedFillMB float64 `json:"touched_fill_mb_s"`
}

// A Path is what one plain TCP connection got.
type Path struct {
	RTTMS float64 `json:"rtt_ms"`
	Mbit  float64 `json:"mbit"`
	// CPUMS is the machine's CPU time for a megabyte sent and one received.
	CPUMS float64 `json:"cpu_ms_per_mb"`
	Error string  `json:"error,omitempty"`
}

// RunProbe measures one machine, from a start time that all machines share.
func RunProbe(ctx context.Context, l Layout, node int, start time.Time) (*Probe, error) {
	listener, err := transport.TCP{}.Listen(l.listen(node, probePort))
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	go serveEach(listener, serveProbe)

	site := l.site(node)
	near, far := site[(slices.Index(site, node)+1)%len(site)], (node+len(site))%len(l.Nodes)
	p := &Probe{Node: l.Nodes[node].Name}
	sleep(ctx, time.Until(start.Add(nearAt)))
	p.Near = measurePath(ctx, l.addr(near, probePort))
	sleep(ctx, time.Until(start.Add(farAt)))
	p.Far = measurePath(ctx, l.addr(far, probePort))
	if !sleep(ctx, time.Until(start.Add(fillAt))) {
		return nil, ctx.Err()
	}
	if p.FreshFillMB, err = fillRate(); err != nil {
		return nil, err
	}
	p.TouchedFillMB, err = fillRate()
	return p, err
}

// serveEach gives every connection a minute at most.
func serveEach(listener net.Listener, serve func(net.Conn)) {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer conn.Close()
			conn.SetDeadline(time.Now().Add(time.Minute))
			serve(conn)
		}()
	}
}

// serveProbe echoes until it reads any other byte, and then discards.
func serveProbe(conn net.Conn) {
	buffer := make([]byte, 256<<10)
	for {
		if _, err := conn.Read(buffer[:1]); err != nil || buffer[0] != echo {
			break
		}
		conn.Write(buffer[:1])
	}
	for err := error(nil); err == nil; {
		_, err = conn.Read(buffer)
	}
}

func measurePath(ctx context.Context, addr string) Path {
	ctx, cancel := context.WithTimeout(ctx, 4*sendFor)
	defer cancel()
	conn, err := transport.TCP{}.Dial(ctx, addr)
	if err != nil {
		return Path{Error: err.Error()}
	}
	defer conn.Close()
	context.AfterFunc(ctx, func() { conn.Close() })

	var trips []time.Duration
	for range pings {
		began, message := time.Now(), []byte{echo}
		conn.Write(message)
		if _, err := conn.Read(message); err != nil {
			return Path{Error: err.Error()}
		}
		trips = append(trips, time.Since(began))
	}

	var meter bench.CPUMeter
	block, sent := slices.Repeat([]byte{discard}, 256<<10), 0
	began, before := time.Now(), meter.Read(nil)
	for ; time.Since(began) < sendFor; sent += len(block) {
		if _, err := conn.Write(block); err != nil {
			return Path{Error: err.Error()}
		}
	}
	// The peer closes once it has read everything.
	conn.(*net.TCPConn).CloseWrite()
	conn.Read(block)
	cpu, _ := meter.Read(nil).Since(before)
	megabytes := float64(sent) / 1e6
	return Path{
		RTTMS: slices.Min(trips).Seconds() * 1000, Mbit: 8 * megabytes / time.Since(began).Seconds(),
		CPUMS: 1000 * (cpu["harness"] + cpu["other"]) / megabytes,
	}
}

// fillRate writes a file in memory, as an image is, from one thread.
func fillRate() (megabytesPerSecond float64, err error) {
	fd, err := unix.MemfdCreate("probe", unix.MFD_CLOEXEC)
	if err != nil {
		return 0, fmt.Errorf("make a file in memory: %w", err)
	}
	defer unix.Close(fd)
	block, began := make([]byte, 64<<10), time.Now()
	for range probeFillBytes / len(block) {
		if _, err := unix.Write(fd, block); err != nil {
			return 0, fmt.Errorf("fill memory: %w", err)
		}
	}
	return probeFillBytes / 1e6 / time.Since(began).Seconds(), nil
}

// WriteFloor tabulates a fleet's probes, and works out its floor for an image:
// the slower of moving it and of filling memory with it, on the median machine.
func WriteFloor(out io.Writer, probes []Probe, wireMB, memoryMB float64) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintf(w, "%d machines\tleast\t10%%\tmedian\t90%%\tmost\tfailed\n", len(probes))
	row := func(name string, figure func(Probe) float64) (median float64) {
		var values []float64
		for _, p := range probes {
			if value := figure(p); value > 0 {
				values = append(values, value)
			}
		}
		if slices.Sort(values); len(values) == 0 {
			values = []float64{0}
		}
		at := func(percent int) float64 { return values[(len(values)-1)*percent/100] }
		fmt.Fprintf(w, "%s\t%.2f\t%.2f\t%.2f\t%.2f\t%.2f\t%d\n", name, at(0), at(10), at(50), at(90), at(100), len(probes)-len(values))
		return at(50)
	}
	row("round trip in a site, ms", func(p Probe) float64 { return p.Near.RTTMS })
	row("round trip to the next site, ms", func(p Probe) float64 { return p.Far.RTTMS })
	mbit := row("one connection in a site, Mbit/s", func(p Probe) float64 { return p.Near.Mbit })
	row("one connection to the next site, Mbit/s", func(p Probe) float64 { return p.Far.Mbit })
	row("CPU to relay a megabyte, ms", func(p Probe) float64 { return p.Near.CPUMS })
	fresh := row("filling fresh memory, MB/s", func(p Probe) float64 { return p.FreshFillMB })
	touched := row("filling touched memory, MB/s", func(p Probe) float64 { return p.TouchedFillMB })
	if err := w.Flush(); err != nil {
		return err
	}
	move := 8 * wireMB / mbit
	_, err := fmt.Fprintf(out, "moving %.0f MB takes %.2f s; filling %.0f MB takes %.2f s fresh and %.2f s touched\nfloor_s=%.2f\n",
		wireMB, move, memoryMB, memoryMB/fresh, memoryMB/touched, max(move, memoryMB/touched))
	return err
}
