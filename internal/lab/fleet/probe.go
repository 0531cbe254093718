package fleet

import (
	"context"
	"fmt"
	"net"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/lab/host"
	"github.com/forktree/forktree/internal/peer/transport"
	"github.com/forktree/forktree/internal/sys/poll"
)

// A probe's steps follow the wall clock, so that all machines take each
// together. Each machine then sends and receives at once, as a relay does.
const (
	hashAt, hashFor           = 100 * time.Millisecond, 600 * time.Millisecond
	dialAt                    = 800 * time.Millisecond
	localCallsAt, siteCallsAt = 1000 * time.Millisecond, 2700 * time.Millisecond
	callFor                   = 1500 * time.Millisecond
	streamsAt, streamFor      = 4400 * time.Millisecond, 2000 * time.Millisecond
	chainAt                   = 6600 * time.Millisecond // for streamFor
	nearAt, nearFor           = 8800 * time.Millisecond, 1200 * time.Millisecond
	farAt, farFor             = 10200 * time.Millisecond, 1500 * time.Millisecond
	fillAt                    = 12500 * time.Millisecond

	pings          = 9
	pathPatience   = 8 * time.Second
	probeFillBytes = 600 << 20

	// A message's first byte says what to do with it.
	// A stream is discarded too, but within the window of a node's own streams.
	echo, discard, stream = 'e', 'd', 's'
)

// A Probe is one machine's measure of its links, its processor and its memory.
type Probe struct {
	Node  string `json:"node"`
	Cores int    `json:"cores"`
	// Near is to the next node of the site, and Far to one of the next site.
	Near Path `json:"near"`
	Far  Path `json:"far"`
	// SiteRTTMS has this machine's share of the other sites, by name.
	SiteRTTMS map[string]float64 `json:"site_rtt_ms,omitempty"`

	// HashMB is the megabytes a second that each core hashes while all do.
	HashMB float64 `json:"hash_mb_s"`
	// LocalCalls go to the machine itself. SiteCalls and Streams go to its
	// neighbours, as theirs come to it.
	LocalCalls Calls   `json:"local_calls"`
	SiteCalls  Calls   `json:"site_calls"`
	Streams    Streams `json:"streams"`
	// Chain is streams that all go to the next node. One pair of machines may
	// carry less than either's link does.
	Chain Streams `json:"chain"`
	// CrowdedCalls go to a neighbour, one at a time, among the streams.
	CrowdedCalls Calls `json:"crowded_calls"`

	// Megabytes a second into memory that was never used, and into it again.
	FreshFillMB   float64 `json:"fresh_fill_mb_s"`
	TouchedFillMB float64 `json:"touched_fill_mb_s"`
}

// Site is the name of the machine's site.
func (p Probe) Site() string {
	site, _, _ := strings.Cut(p.Node, "-")
	return site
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
	var received atomic.Int64
	go serveEach(listener, func(conn net.Conn) { serveProbe(conn, &received) })
	await := func(step time.Duration) bool { return poll.Sleep(ctx, time.Until(start.Add(step))) }

	site := l.site(node)
	neighbour := func(i int) string {
		return l.addr(site[(slices.Index(site, node)+1+i%max(1, len(site)-1))%len(site)], probePort)
	}
	p := &Probe{Node: l.Nodes[node].Name, Cores: runtime.NumCPU()}
	await(hashAt)
	p.HashMB = hashRate(hashFor)

	// A first packet to a stranger may take seconds, so connections are made ahead.
	await(dialAt)
	ahead, hangUp := context.WithDeadline(ctx, start.Add(streamsAt+streamFor))
	defer hangUp()
	var neighbours, spare []net.Conn
	var dialling, pinging sync.WaitGroup
	dialling.Go(func() { neighbours = dialSeveral(ahead, connections, neighbour, start.Add(siteCallsAt)) })
	dialling.Go(func() { spare = dialSeveral(ahead, 1, neighbour, start.Add(siteCallsAt)) })
	pinging.Go(func() { p.SiteRTTMS = pingSites(ahead, l, node) })
	// Calls to itself need no other machine, so one that has fallen behind still makes them.
	local, endLocal := context.WithTimeout(ctx, pathPatience)
	defer endLocal()
	own := dialSeveral(local, connections, func(int) string { return l.loopback(node, probePort) }, time.Now().Add(pathPatience))

	await(localCallsAt)
	p.LocalCalls = measureCalls(own)
	endLocal()
	dialling.Wait()
	await(siteCallsAt)
	p.SiteCalls = measureCalls(neighbours)
	await(streamsAt)
	pinging.Go(func() {
		await(streamsAt + streamsRamp)
		p.CrowdedCalls = measureCalls(spare)
	})
	p.Streams = measureStreams(ahead, neighbours, &received)
	pinging.Wait()

	inChain, endChain := context.WithDeadline(ctx, start.Add(chainAt+streamFor))
	defer endChain()
	await(chainAt)
	next := dialSeveral(inChain, connections, func(int) string { return neighbour(0) }, start.Add(chainAt+streamFor/2))
	p.Chain = measureStreams(inChain, next, &received)

	await(nearAt)
	p.Near = measurePath(ctx, neighbour(0), nearFor)
	await(farAt)
	p.Far = measurePath(ctx, l.addr((node+len(site))%len(l.Nodes), probePort), farFor)
	if !await(fillAt) {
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

// serveProbe echoes until a message says otherwise, and then discards and counts.
func serveProbe(conn net.Conn, received *atomic.Int64) {
	buffer := make([]byte, 256<<10)
	n, err := conn.Read(buffer)
	for ; err == nil && buffer[0] == echo; n, err = conn.Read(buffer) {
		conn.Write(buffer[:n])
	}
	if buffer[0] == stream {
		transport.KeepQueuesShort(conn)
	}
	for ; err == nil; n, err = conn.Read(buffer) {
		received.Add(int64(n))
	}
}

// dialProbe returns a connection that ends with ctx, dropping what is unsent.
func dialProbe(ctx context.Context, addr string, by time.Time) (net.Conn, error) {
	dialling, cancel := context.WithDeadline(ctx, by)
	defer cancel()
	conn, err := transport.TCP{}.Dial(dialling, addr)
	if err == nil {
		conn.(*net.TCPConn).SetLinger(0)
		context.AfterFunc(ctx, func() { conn.Close() })
	}
	return conn, err
}

// ping returns the quickest of several round trips, in milliseconds.
func ping(conn net.Conn) (float64, error) {
	quickest := pathPatience
	for range pings {
		began, message := time.Now(), []byte{echo}
		conn.Write(message)
		if _, err := conn.Read(message); err != nil {
			return 0, err
		}
		quickest = min(quickest, time.Since(began))
	}
	return quickest.Seconds() * 1000, nil
}

// pingSites deals the other sites out among the nodes of this one.
func pingSites(ctx context.Context, l Layout, node int) map[string]float64 {
	var mu sync.Mutex
	var all sync.WaitGroup
	home, trips := l.site(node), map[string]float64{}
	rank, self := slices.Index(home, node), l.Nodes[node]
	others := l.Nodes[len(l.Nodes)-1].SiteIndex
	for first := 0; first < len(l.Nodes); first += len(l.site(first)) {
		there := l.Nodes[first]
		turn := (there.SiteIndex - self.SiteIndex + others) % (others + 1)
		if there.Site == self.Site || turn%len(home) != rank%min(others, len(home)) {
			continue
		}
		all.Go(func() {
			conn, err := dialProbe(ctx, l.addr(first+rank%len(l.site(first)), probePort), time.Now().Add(pathPatience))
			if err != nil {
				return
			}
			if trip, err := ping(conn); err == nil {
				mu.Lock()
				defer mu.Unlock()
				trips[there.Site] = trip
			}
		})
	}
	all.Wait()
	return trips
}

func measurePath(ctx context.Context, addr string, sendFor time.Duration) Path {
	ctx, cancel := context.WithTimeout(ctx, sendFor+pathPatience)
	defer cancel()
	conn, err := dialProbe(ctx, addr, time.Now().Add(pathPatience))
	if err != nil {
		return Path{Error: err.Error()}
	}
	trip, err := ping(conn)
	if err != nil {
		return Path{Error: err.Error()}
	}

	var meter host.CPUMeter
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
		RTTMS: trip, Mbit: 8 * megabytes / time.Since(began).Seconds(),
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
