package linkmodel

import (
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"
)

// PartitionID names one partition until it is healed.
type PartitionID uint64

// Partition silently cuts the given nodes off from all others; they still
// reach each other. Dials across the cut hang, and data is held until Heal.
// With oneWay only what the given nodes send is held, though dials hang in both
// directions because a handshake needs both. Up to 64 partitions may overlap.
// Spared nodes go on reaching both sides.
func (m *Model) Partition(nodes []string, oneWay bool, spared ...string) (PartitionID, error) {
	for _, name := range slices.Concat(nodes, spared) {
		if _, err := m.node(name); err != nil {
			return 0, err
		}
	}
	var bit uint64
	for bit == 0 {
		taken := m.fleet.allocated.Load()
		if taken == math.MaxUint64 {
			return 0, errors.New("link model: 64 partitions are in force; heal one first")
		}
		free := uint64(1) << bits.TrailingZeros64(^taken)
		if m.fleet.allocated.CompareAndSwap(taken, taken|free) {
			bit = free
		}
	}
	for _, name := range nodes {
		m.nodes[m.nodeByName[name]].partitions.Or(bit)
	}
	for _, name := range spared {
		m.nodes[m.nodeByName[name]].spared.Or(bit)
	}
	m.fleet.cutOutbound.Or(bit)
	if !oneWay {
		m.fleet.cutInbound.Or(bit)
	}
	return PartitionID(bit), nil
}

// Heal ends one partition. Call it once: the ID is used again afterwards.
func (m *Model) Heal(id PartitionID) {
	others := ^uint64(id)
	m.fleet.cutOutbound.And(others)
	m.fleet.cutInbound.And(others)
	for i := range m.nodes {
		m.nodes[i].partitions.And(others)
		m.nodes[i].spared.And(others)
	}
	m.fleet.allocated.And(others)
}

func (m *Model) cut(from, to int) bool {
	sender, receiver := m.nodes[from].partitions.Load(), m.nodes[to].partitions.Load()
	across := sender&^receiver&m.fleet.cutOutbound.Load() | receiver&^sender&m.fleet.cutInbound.Load()
	return across != 0 && across&^m.nodes[from].spared.Load()&^m.nodes[to].spared.Load() != 0
}

// SetNodeRate changes a node's link in both directions; 0 restores the Spec's rate.
func (m *Model) SetNodeRate(node string, mbit float64) error {
	i, err := m.node(node)
	if err != nil {
		return err
	}
	return m.nodes[i].setRate(mbit)
}

// SetSiteRate changes a site's link in both directions; 0 restores the Spec's rate.
func (m *Model) SetSiteRate(site string, mbit float64) error {
	i := slices.Index(m.desc.Sites, site)
	if i < 0 {
		return fmt.Errorf("link model: no site is called %q", site)
	}
	return m.sites[i].setRate(mbit)
}

func (d *duplex) setRate(mbit float64) error {
	if !validRate(mbit) {
		return fmt.Errorf("link model: %v Mbit/s is not a rate", mbit)
	}
	d.out.mbit.Store(math.Float64bits(mbit))
	d.in.mbit.Store(math.Float64bits(mbit))
	return nil
}

// Traffic counts the bytes that have crossed a link, TLS included.
type Traffic struct{ Sent, Received int64 }

// Counters covers the time since Create.
type Counters struct {
	Nodes map[string]Traffic
	Sites map[string]Traffic // only what entered or left the site
	// PeakLazyLinks is the most lazy links that each node has had at once; see MarkLazy.
	PeakLazyLinks map[string]int
}

// Counters reads every link's counters.
func (m *Model) Counters() Counters {
	c := Counters{Nodes: map[string]Traffic{}, Sites: map[string]Traffic{}, PeakLazyLinks: map[string]int{}}
	for i, n := range m.desc.Nodes {
		c.Nodes[n.Name] = m.nodes[i].traffic()
		c.PeakLazyLinks[n.Name] = int(m.nodes[i].peakLazyLinks.Load())
	}
	for i, site := range m.desc.Sites {
		c.Sites[site] = m.sites[i].traffic()
	}
	return c
}

func (d *duplex) traffic() Traffic {
	return Traffic{Sent: d.out.bytes.Load(), Received: d.in.bytes.Load()}
}

func (m *Model) node(name string) (int, error) {
	i, ok := m.nodeByName[name]
	if !ok {
		return 0, fmt.Errorf("link model: no node is called %q", name)
	}
	return i, nil
}
