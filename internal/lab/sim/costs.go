package sim

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/forktree/forktree/internal/lab/scenario"
)

// Costs are all that the simulator assumes of hardware and of the code that it
// does not run. journal/decisions/simulator.md says where each figure was measured. In a
// file, durations are written as in "150us".
type Costs struct {
	// Hardware is every machine's, but for what Machines has under its node's name.
	Hardware `yaml:",inline"`
	// With SharedCores the cores are the whole fleet's, as in a bench run. The
	// load generator then runs on them too.
	// It is off because a fleet's nodes have cores of their own. Turn it on to predict a bench run; journal/decisions/simulator.md has
	// how close that comes.
	SharedCores bool `yaml:"shared_cores"`
	// FleetRun places etcd's voters and picks the busiest parents as package
	// fleet does, where otherwise it is as in a bench run.
	// It is off so that a scenario means what it does in a bench run. Turn it on to predict a fleet's: it took one outage's
	// loss from 43% to 33%, against a real 30.5%. See journal/decisions/simulator.md.
	FleetRun bool `yaml:"fleet_run"`
	// CrowdedWake is how long a thread waits for a core that four others want.
	CrowdedWake time.Duration `yaml:"crowded_wake"`
	// WakeShare is the part of a small job's CPU time that goes on rousing an
	// idle core, which is dear in a virtual machine. Busy cores are spared it.
	WakeShare float64 `yaml:"wake_share"`
	// BackgroundCores go on work that does not grow with the load.
	BackgroundCores float64 `yaml:"background_cores"`

	// CPU time for one request.
	GatewayCPU   time.Duration `yaml:"gateway_cpu"`   // HTTP, at the node where it enters
	ForwardCPU   time.Duration `yaml:"forward_cpu"`   // at each end of a hop between nodes
	InstanceCPU  time.Duration `yaml:"instance_cpu"`  // the hand-over and the function's own work
	CallCPU      time.Duration `yaml:"call_cpu"`      // a payment or a call to a function, in the instance and its node
	GeneratorCPU time.Duration `yaml:"generator_cpu"` // counts only with SharedCores
	// A new clone maps and copies pages. Its first run takes FirstRunCPU more,
	// and its nth that divided by the root of n.
	FirstRunCPU time.Duration `yaml:"first_run_cpu"`
	// HandOver is how much longer than its service time a request holds an instance.
	HandOver     time.Duration `yaml:"hand_over"`
	RequestBytes float64       `yaml:"request_bytes"` // between nodes, without padding
	ReplyBytes   float64       `yaml:"reply_bytes"`

	// A fork takes Fork until it can run its sample, once it has one of the
	// Waiting blank processes. Those are started one at a time, each in Spawn. A server needs none.
	Fork      time.Duration `yaml:"fork"`
	Wake      time.Duration `yaml:"wake,omitempty"` // the part of Fork that a frozen spare has left
	Waiting   int           `yaml:"waiting"`
	Spawn     time.Duration `yaml:"spawn"`
	ForkCPU   time.Duration `yaml:"fork_cpu"` // the blank process included
	Exit      time.Duration `yaml:"exit"`     // from a kill until the right is free
	PrivateMB float64       `yaml:"private_mb"`
	// Servers says that the clones are ordinary servers', which nodes fork more sparingly.
	// That took a simulated Java on-sale's loss from 0.127% to 0.006% with standby, and from 0.57% to 0.79% with the image
	// evicted. It is off because a Go function's forks are cheap. Turn it on with a server's costs.
	// See journal/decisions/fast-clones.md.
	Servers bool `yaml:"servers,omitempty"`

	// An image is its heap, OverheadMB of other memory and CodeMB of code. The
	// heap's compressible part shrinks to HeapPacked of its size, and the other
	// two to RestPacked.
	OverheadMB float64 `yaml:"overhead_mb"`
	CodeMB     float64 `yaml:"code_mb"`
	HeapPacked float64 `yaml:"heap_packed"`
	RestPacked float64 `yaml:"rest_packed"`
	// CPU time for a megabyte: on the wire to send and to receive (TLS and
	// hashes), and in memory to unpack and to fill fresh pages.
	SendMB    time.Duration `yaml:"send_mb"`
	ReceiveMB time.Duration `yaml:"receive_mb"`
	UnpackMB  time.Duration `yaml:"unpack_mb"`
	FillMB    time.Duration `yaml:"fill_mb"`
	// FetchThreads is how many cores one image's arrival can keep busy.
	FetchThreads float64 `yaml:"fetch_threads"`

	// A lazy clone's first request touches HotChunks, which are sent first, and
	// every request one more for each lookup. A missing one costs Fault, beside
	// the round trip and its time on the wire.
	HotChunks int           `yaml:"hot_chunks"`
	Fault     time.Duration `yaml:"fault"`

	HandshakeCPU time.Duration `yaml:"handshake_cpu"` // TLS, at each end
	// A connection's window starts at InitialWindow bytes, and doubles with each
	// round trip up to MaxWindow.
	InitialWindow float64       `yaml:"initial_window"`
	MaxWindow     float64       `yaml:"max_window"`
	NoteBytes     float64       `yaml:"note_bytes"` // around a planning message: the headers of mesh, TLS and TCP
	NoteCPU       time.Duration `yaml:"note_cpu"`   // at each end
	// EntryCPU is added by each function that a message is about, and DecisionCPU by each that a step plans for one node or site.
	EntryCPU    time.Duration `yaml:"entry_cpu"`
	DecisionCPU time.Duration `yaml:"decision_cpu"`

	// Links that were measured on a real fleet replace the scenario's. Zero and
	// empty keep those. SiteRTTs has a row and a column for each site.
	SiteMbit float64           `yaml:"site_mbit"`
	NodeRTT  time.Duration     `yaml:"node_rtt"`
	SiteRTTs [][]time.Duration `yaml:"site_rtts,omitempty"`

	// A transaction takes LedgerSync beside its round trips, and LedgerTurn of
	// the leader's time alone. Without a leader nothing commits for Election.
	LedgerSync time.Duration `yaml:"ledger_sync"`
	LedgerTurn time.Duration `yaml:"ledger_turn"`
	Election   time.Duration `yaml:"election"`

	Restart    time.Duration `yaml:"restart"`     // until a node asks the catalog for its state
	PublishMB  time.Duration `yaml:"publish_mb"`  // to warm, seal and store a megabyte of heap
	PatchMB    time.Duration `yaml:"patch_mb"`    // of a core, to make a megabyte of image from the one before
	PatchShare float64       `yaml:"patch_share"` // of the image, which travels even if no data has changed
	StoreMB    time.Duration `yaml:"store_mb"`    // the same for one that is warm

	Machines Machines `yaml:"machines,omitempty"`
}

// Hardware is what may differ from one machine to the next.
type Hardware struct {
	Cores float64 `yaml:"cores,omitempty"`
	// Speed divides every CPU time of Costs, and the hand-over.
	Speed float64 `yaml:"speed,omitempty"`
	// IdleWake is how long an idle core takes to be roused, on average. It comes
	// in rare stalls, while a virtual machine's host runs somebody else.
	IdleWake time.Duration `yaml:"idle_wake,omitempty"`
	// NodeMbit, unless it is zero, replaces the scenario's.
	NodeMbit float64 `yaml:"node_mbit,omitempty"`
	// PeerMbit, unless it is zero, bounds all streams to any one other machine.
	PeerMbit float64 `yaml:"peer_mbit,omitempty"`
	// StandingQueue is the wait at a link that bulk streams keep full.
	StandingQueue time.Duration `yaml:"standing_queue,omitempty"`
	// A network that runs on the machine's own cores, as a tunnel does, takes
	// this much of them for each message and each megabyte, sent or received.
	TunnelMessage time.Duration `yaml:"tunnel_message,omitempty"`
	TunnelMB      time.Duration `yaml:"tunnel_mb,omitempty"`
}

// Machines is hardware by the name of its node.
type Machines map[string]Hardware

// MarshalYAML gives each machine one line, since a fleet has hundreds.
func (m Machines) MarshalYAML() (any, error) {
	var all yaml.Node
	err := all.Encode(map[string]Hardware(m))
	for _, entry := range all.Content {
		entry.Style |= yaml.FlowStyle
	}
	return &all, err
}

func (c *Costs) hardwareOf(node string) Hardware {
	own := c.Machines[node]
	return Hardware{
		Cores: cmp.Or(own.Cores, c.Cores), Speed: cmp.Or(own.Speed, c.Speed), NodeMbit: cmp.Or(own.NodeMbit, c.NodeMbit),
		PeerMbit: cmp.Or(own.PeerMbit, c.PeerMbit), StandingQueue: cmp.Or(own.StandingQueue, c.StandingQueue),
		IdleWake: cmp.Or(own.IdleWake, c.IdleWake), TunnelMessage: cmp.Or(own.TunnelMessage, c.TunnelMessage), TunnelMB: cmp.Or(own.TunnelMB, c.TunnelMB),
	}
}

// FleetCosts describe a fleet in which each node is a machine of its own.
func FleetCosts() Costs {
	const us, ms = time.Microsecond, time.Millisecond
	return Costs{
		Hardware: Hardware{Cores: 8, Speed: 1, StandingQueue: 1300 * us}, CrowdedWake: 1200 * us,
		GatewayCPU: 161 * us, ForwardCPU: 100 * us, InstanceCPU: 325 * us, CallCPU: 500 * us, GeneratorCPU: 62 * us,
		FirstRunCPU: 1100 * us, HandOver: 226 * us, RequestBytes: 300, ReplyBytes: 900,
		Fork: 4 * ms, Waiting: 2, Spawn: 7 * ms, ForkCPU: 8 * ms, Exit: 3 * ms, PrivateMB: 42,
		OverheadMB: 42, CodeMB: 22, HeapPacked: 0.58, RestPacked: 0.36,
		SendMB: 763 * us, ReceiveMB: 1287 * us, UnpackMB: 315 * us, FillMB: 1145 * us, FetchThreads: 8,
		HotChunks: 60, Fault: 260 * us,
		HandshakeCPU: 500 * us, InitialWindow: 14480, MaxWindow: 128e6,
		NoteBytes: 100, NoteCPU: 30 * us, EntryCPU: 2 * us, DecisionCPU: 8 * us,
		LedgerSync: 2 * ms, LedgerTurn: 200 * us, Election: 1500 * ms,
		Restart: 500 * ms, PublishMB: 7 * ms, StoreMB: 2 * ms, PatchMB: 3 * ms / 2, PatchShare: 0.01,
	}
}

// OneMachineCosts describe a bench run, in which all nodes share 32 cores.
func OneMachineCosts() Costs {
	c := FleetCosts()
	c.Cores, c.SharedCores = 32, true
	return c
}

// LoadCosts takes "fleet", "one-machine", or a YAML file of the figures that
// differ from the fleet's.
func LoadCosts(name string) (Costs, error) {
	costs := FleetCosts()
	switch name {
	case "fleet":
		return costs, nil
	case "one-machine":
		return OneMachineCosts(), nil
	}
	text, err := os.ReadFile(name)
	if err != nil {
		return costs, fmt.Errorf("the costs must be fleet, one-machine or a file: %w", err)
	}
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	decoder.KnownFields(true)
	if err = decoder.Decode(&costs); err == nil {
		err = costs.validate()
	}
	if err != nil {
		return costs, fmt.Errorf("%s: %w", name, err)
	}
	return costs, nil
}

// Write saves the costs for LoadCosts, making the folder if need be.
func (c Costs) Write(path string) error {
	text, err := yaml.Marshal(c)
	if err == nil {
		err = os.MkdirAll(filepath.Dir(path), 0o755)
	}
	if err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o644)
}

func refuseNegative(figures any) error {
	for field, value := range reflect.ValueOf(figures).Fields() {
		if value.CanInt() && value.Int() < 0 || value.CanFloat() && !(value.Float() >= 0) {
			return fmt.Errorf("%s must not be negative", field.Tag.Get("yaml"))
		}
	}
	return nil
}

func (c Costs) validate() error {
	if err := errors.Join(refuseNegative(c), refuseNegative(c.Hardware)); err != nil {
		return err
	}
	for node, hardware := range c.Machines {
		if err := refuseNegative(hardware); err != nil {
			return fmt.Errorf("%s: %w", node, err)
		}
	}
	if c.Cores == 0 || c.Speed == 0 || c.FetchThreads == 0 || c.InitialWindow == 0 || c.MaxWindow < c.InitialWindow || c.HeapPacked == 0 {
		return fmt.Errorf("cores, speed, fetch_threads, heap_packed and initial_window must be above 0, and max_window at least initial_window")
	}
	for _, row := range c.SiteRTTs {
		if len(row) != len(c.SiteRTTs) {
			return fmt.Errorf("site_rtts has %d rows, so each must have %[1]d entries", len(c.SiteRTTs))
		}
	}
	return nil
}

// For returns the costs with those of an ordinary server's clones in place of WebAssembly's.
// journal/decisions/fast-clones.md and cheap-starts.md say where each figure was measured.
func (c Costs) For(runtime scenario.Runtime) Costs {
	const us, ms = time.Microsecond, time.Millisecond
	switch runtime {
	case scenario.RuntimeNode:
		c.Fork, c.ForkCPU, c.FirstRunCPU, c.InstanceCPU = 55*ms, 75*ms, 1500*us, 800*us
		c.PrivateMB, c.OverheadMB, c.CodeMB, c.HotChunks, c.Wake = 70, 240, 1, 450, 9*ms
		c.PatchShare = 0.045
	case scenario.RuntimeJava:
		c.Fork, c.ForkCPU, c.FirstRunCPU, c.InstanceCPU = 120*ms, 150*ms, 2500*us, 900*us
		c.PrivateMB, c.OverheadMB, c.CodeMB, c.HotChunks, c.Wake = 130, 420, 4, 600, 20*ms
		c.PatchShare = 0.053
	default:
		return c
	}
	c.Servers = true
	c.HandOver, c.Exit = 650*us, 30*ms
	return c
}
