// Package linkmodel makes loopback TCP between the node processes of one
// machine behave like a fleet's network: capped links for each node and each
// site, latency, queueing, slow start and partitions.
//
// A sender holds its bytes until the moment they would arrive and only then
// writes them to the real socket, so there is no proxy and no framing. What
// processes must agree on lives in one shared file of atomic words. Nothing in
// it is a lock, so a killed or stopped process holds up nobody.
package linkmodel

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// Node is one process of the modelled fleet.
type Node struct {
	Name string
	Site string
	Addr string // its peer address, on IPv4 loopback
}

// Spec describes a fleet's network.
type Spec struct {
	Nodes    []Node
	SiteMbit float64       // each site's link, each way, shared by its nodes; 0 is unlimited
	NodeMbit float64       // each node's link, each way; 0 is unlimited
	NodeRTT  time.Duration // inside a site
	// SiteRTT gives the round trip between two sites; nil means NodeRTT. It is
	// asked once for each pair.
	SiteRTT func(a, b string) time.Duration `json:"-"`
}

// description is the constant part of the file.
type description struct {
	Spec
	Sites []string
	RTT   [][]time.Duration // by site index, symmetric
}

// The file holds magic, the description's length, the description as JSON and,
// from the next page on, the shared state.
const (
	magic       = "ftlinks1"
	headerBytes = len(magic) + 8
	maxNodes    = 1 << 16 // a node's index must fit in a source address
)

// Model is one process's view of the shared network. It is safe for concurrent use.
type Model struct {
	desc    description
	mapping []byte
	state

	nodeByName map[string]int
	nodeByPort map[string]int
	siteOf     []int // by node index
}

// Create writes a new model to path, replacing any that is there.
func Create(path string, spec Spec) error {
	desc := describe(spec)
	if _, err := index(desc); err != nil {
		return fmt.Errorf("link model: %w", err)
	}
	text, err := json.Marshal(desc)
	if err != nil {
		return fmt.Errorf("link model: %w", err)
	}
	file := binary.LittleEndian.AppendUint64([]byte(magic), uint64(len(text)))
	file = append(file, text...)
	file = append(file, make([]byte, stateOffset(len(text))-len(file)+stateBytes(desc))...)
	// Renaming leaves the processes of an earlier cluster their own copy.
	if err := os.WriteFile(path+".new", file, 0o600); err != nil {
		return fmt.Errorf("link model: %w", err)
	}
	return os.Rename(path+".new", path)
}

// Open maps the model that Create wrote to path.
func Open(path string) (*Model, error) {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, fmt.Errorf("link model: %w", err)
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return nil, fmt.Errorf("link model: %w", err)
	}
	mapping, err := unix.Mmap(int(f.Fd()), 0, int(info.Size()), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("link model: map %s: %w", path, err)
	}
	m, err := parse(mapping)
	if err != nil {
		_ = unix.Munmap(mapping)
		return nil, fmt.Errorf("link model %s: %w; create the cluster again", path, err)
	}
	return m, nil
}

// Close releases the view. Counters and controls must not be used afterwards.
// Connections deliver their last bytes after they are closed, so a model that
// has handed out a Network stays mapped until the process ends.
func (m *Model) Close() error {
	if m.inUse.Swap(true) {
		return nil
	}
	return unix.Munmap(m.mapping)
}

func describe(spec Spec) description {
	desc := description{Spec: spec}
	for _, n := range spec.Nodes {
		if !slices.Contains(desc.Sites, n.Site) {
			desc.Sites = append(desc.Sites, n.Site)
		}
	}
	for i, site := range desc.Sites {
		desc.RTT = append(desc.RTT, make([]time.Duration, len(desc.Sites)))
		for j := range i + 1 {
			rtt := spec.NodeRTT
			if j != i && spec.SiteRTT != nil {
				rtt = spec.SiteRTT(desc.Sites[j], site)
			}
			desc.RTT[i][j], desc.RTT[j][i] = rtt, rtt
		}
	}
	return desc
}

func parse(file []byte) (*Model, error) {
	if len(file) < headerBytes || string(file[:len(magic)]) != magic {
		return nil, errors.New("not a link model")
	}
	length := binary.LittleEndian.Uint64(file[len(magic):])
	if length > uint64(len(file)-headerBytes) {
		return nil, errors.New("truncated")
	}
	var desc description
	if err := json.Unmarshal(file[headerBytes:][:length], &desc); err != nil {
		return nil, err
	}
	m, err := index(desc)
	if err != nil {
		return nil, err
	}
	offset := stateOffset(int(length))
	if len(file) != offset+stateBytes(desc) {
		return nil, errors.New("truncated")
	}
	m.mapping = file
	m.overlay(file[offset:], desc)
	return m, nil
}

// index validates desc and builds a model with no shared state yet.
func index(desc description) (*Model, error) {
	if len(desc.Nodes) == 0 || len(desc.Nodes) > maxNodes {
		return nil, fmt.Errorf("needs 1 to %d nodes, not %d", maxNodes, len(desc.Nodes))
	}
	if !validRate(desc.SiteMbit) || !validRate(desc.NodeMbit) {
		return nil, errors.New("a link's rate must be 0 (unlimited) or a positive number of Mbit/s")
	}
	malformed := func(row []time.Duration) bool { return len(row) != len(desc.Sites) || slices.Min(row) < 0 }
	if len(desc.RTT) != len(desc.Sites) || slices.ContainsFunc(desc.RTT, malformed) {
		return nil, errors.New("each pair of sites needs a round trip that is not negative")
	}
	m := &Model{desc: desc, nodeByName: map[string]int{}, nodeByPort: map[string]int{}}
	for i, n := range desc.Nodes {
		_, port, err := net.SplitHostPort(n.Addr)
		if err != nil {
			return nil, fmt.Errorf("node %s: %w", n.Name, err)
		}
		m.nodeByName[n.Name], m.nodeByPort[port] = i, i
		if len(m.nodeByName) != i+1 || len(m.nodeByPort) != i+1 {
			return nil, fmt.Errorf("node %s at %s: each node needs a name and a port of its own", n.Name, n.Addr)
		}
		site := slices.Index(desc.Sites, n.Site)
		if site < 0 {
			return nil, fmt.Errorf("node %s: unknown site %q", n.Name, n.Site)
		}
		m.siteOf = append(m.siteOf, site)
	}
	return m, nil
}

func validRate(mbit float64) bool { return mbit >= 0 && !math.IsInf(mbit, 0) }
