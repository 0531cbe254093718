package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/api/client"
	"github.com/forktree/forktree/internal/lab/backoffice"
	"github.com/forktree/forktree/internal/lab/bench"
	"github.com/forktree/forktree/internal/lab/check"
	"github.com/forktree/forktree/internal/lab/host"
	"github.com/forktree/forktree/internal/lab/labnode"
	"github.com/forktree/forktree/internal/lab/load"
	"github.com/forktree/forktree/internal/lab/policy"
	"github.com/forktree/forktree/internal/lab/power"
	"github.com/forktree/forktree/internal/lab/report"
	"github.com/forktree/forktree/internal/lab/scenario"
	"github.com/forktree/forktree/internal/peer/identity"
	"github.com/forktree/forktree/internal/sys/poll"
)

// NoNode is the Node of a machine that only conducts or offers load.
const NoNode = -1

// A node outlasts its run by farewell. Other machines' clocks differ a little, their
// generators may send for half of it longer, and they must not see the node go.
const farewell = 2 * time.Second

// Options describe one machine's part in a run.
type Options struct {
	Scenario *scenario.Scenario
	Policy   policy.Policy
	Standby  policy.Standby
	Layout   Layout
	Node     int      // this machine's, or NoNode
	NodeArgs []string // more flags for it
	// Load is the machine's share of the traffic. With Home it enters at the
	// machine's own node. It may be nil.
	Load *scenario.Share
	Home bool
	// Example, on the one machine that conducts, is the checkout example's folder.
	Example string
	Through []int // see bench.Deployer
	// Journal, if set, is a file that keeps the checker's record as the run goes
	// on. If it exists, the machine has lost power and takes up its run again.
	Journal string
	// ConfirmPower gives the node a confirming command, which succeeds if the node that it names is off.
	ConfirmPower bool
	// Profile has the node profile its CPU over the scored window, into Data.
	Profile bool

	TokenFile string
	Data      string        // the node's folder, its log and the generator's record go here
	Binary    string        // has the commands `lab node` and `lab load`
	Patience  time.Duration // for the run to start
	Lead      time.Duration // from the fleet's being at rest to the start
	Settle    time.Duration // from the traffic's end to the run's
	Log       *slog.Logger
}

// OwnShare is a node's equal part of the traffic that enters at its site.
func OwnShare(l Layout, node int) *scenario.Share {
	site := l.site(node)
	return &scenario.Share{Sites: []int{l.Nodes[node].SiteIndex}, Part: slices.Index(site, node), Parts: len(site)}
}

// A machine is the state that the steps of Run share.
type machine struct {
	Options
	token    string       // of the API
	near     *client.Node // its own node, or else a voter
	process  *nodeProcess // nil without a node
	switches *labnode.Switches
	ration   *host.Ration // nil unless the scenario starves nodes
	checker  *check.Checker
	office   *backoffice.Office
	deployer *bench.Deployer // used if it conducts
	cpu      host.CPUMeter
	bare     int64 // the bytes that the node held before the first deploy
	clock    fleetClock
	zero     time.Time // the scenario's second 0, on the monotonic clock

	powerSwitches map[string]*power.Switch // by the node's flag
	lifecycle     sync.Mutex               // held to kill, pause or revive the node; it comes before mu

	mu      sync.Mutex // guards the rest
	summary Summary
	lives   []*life
}

// Run plays one machine's part, and returns when the run has ended. It leaves
// no process behind.
func Run(ctx context.Context, o Options) (*Summary, error) {
	m := &machine{Options: o, clock: fleetClock{born: time.Now()}}
	m.summary = Summary{Policy: o.Policy.Name, Standby: o.Standby.String(), Seed: o.Scenario.Seed, Hardware: host.ThisMachine().String(), Conducted: o.Example != ""}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if o.Scenario.Starves() && o.Node != NoNode {
		var err error
		if m.ration, err = host.NewRation(); err != nil {
			return nil, err
		}
		defer m.ration.Remove()
	}
	defer m.closePower()
	if err := m.setUp(); err != nil {
		return nil, err
	}
	finish := sync.OnceValue(m.checker.Finish)
	defer finish()
	if err := m.openOffice(ctx); err != nil {
		return nil, err
	}
	defer m.office.Close()
	m.deployer = &bench.Deployer{
		Scenario: m.Scenario, Policy: m.Policy, Office: m.office, Checker: m.checker, Client: m.cluster, Through: m.Through,
	}
	defer m.deployer.Close()
	if err := m.serveFleetClock(ctx); err != nil {
		return nil, err
	}
	if m.process != nil {
		m.summary.Launched = time.Now()
		if err := m.process.start(); err != nil {
			return nil, err
		}
		defer m.process.kill()
		go m.greetNeighbours(ctx)
	}
	if err := m.prepare(ctx); err != nil {
		return nil, err
	}
	if err := m.play(ctx); err != nil {
		return nil, err
	}
	if m.Load != nil {
		for record, err := range load.Records(m.recordPath()) {
			if err != nil {
				return nil, fmt.Errorf("read the load generator's record: %w", err)
			}
			m.checker.Record(m.summary.Start, record)
			record.Buyer += m.firstBuyer()
			m.office.Attempt(record)
		}
	}
	if m.office.Audits() {
		m.summary.Ledger = m.office.TakeLedger()
	}
	m.summarize(finish)
	m.until(ctx, m.length()+farewell)
	return &m.summary, nil
}

func (m *machine) setUp() error {
	switch {
	case m.Policy.Knative:
		return errors.New("a fleet cannot run Knative's decider; use bench or sim for that policy")
	case m.Policy.Scheduled:
		return errors.New("a fleet does not announce its on-sale; use bench or sim for that policy")
	case slices.ContainsFunc(m.Scenario.Events, unsupported):
		return errors.New("a fleet cannot slow a link, damage a disk, stop a node, or aim at an instance, a publisher, a voter or by rights; do that by hand, and tell merge with --fault")
	}
	if err := m.readJournal(); err != nil {
		return err
	}
	if _, err := os.Stat(m.switchesPath()); err == nil && m.summary.Earlier == nil {
		return fmt.Errorf("%s holds an earlier run; name a new folder", m.Data)
	}
	token, err := os.ReadFile(m.TokenFile)
	if err != nil {
		return fmt.Errorf("read the join token: %w", err)
	}
	m.token = identity.APIToken(strings.TrimSpace(string(token)))
	if err := os.MkdirAll(m.Data, 0o700); err != nil {
		return err
	}
	if m.switches, _, err = labnode.OpenSwitches(m.switchesPath()); err != nil {
		return err
	}
	var watched check.Config
	m.near = m.nodeClient(m.Layout.voters()[0])
	if m.Node != NoNode {
		self := m.Layout.Nodes[m.Node]
		if err := m.openPower(); err != nil {
			return err
		}
		m.near, m.summary.Node = m.nodeClient(m.Node), self.Name
		clients, err := m.clientFlags()
		if err != nil {
			return err
		}
		m.process = &nodeProcess{binary: m.Binary, args: m.nodeArgs(clients), logPath: filepath.Join(m.Data, "node.log")}
		watched.Nodes = []check.Node{{Name: self.Name, Site: self.Site, Dir: m.nodeDir(), Key: identity.StorageKey(string(token)), PID: m.process.pid}}
	}
	m.checker = check.Start(watched)
	return nil
}

func (m *machine) nodeClient(node int) *client.Node {
	return client.NewNode(m.Layout.controlURL(node), m.token)
}

func (m *machine) recordPath() string { return filepath.Join(m.Data, "records") }

// prepare returns once the start time is known.
func (m *machine) prepare(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, m.Patience)
	defer cancel()
	if err := m.awaitMembers(ctx); err != nil {
		return err
	}
	if m.process != nil {
		m.bare, _ = host.HeldBytes(m.process.pid()) // a failure recurs at the window's start, and is noted then
		if m.Scenario.Fleet.Slow.Count > 0 && m.summary.Earlier == nil {
			go m.slowOwnLink(ctx)
		}
	}
	m.readFleetClock(ctx)
	if m.Example != "" {
		if err := m.conductSetUp(ctx); err != nil {
			return err
		}
	}
	// The start time is the deadline of a scale request, which the cluster's
	// own catalog carries to every machine.
	for {
		asked, cancel := context.WithTimeout(ctx, askPatience)
		response, err := m.near.GetScaleOut(asked, &apiv1.GetScaleOutRequest{Id: startID})
		cancel()
		if err == nil {
			m.summary.Start = response.ScaleOut.Deadline.AsTime()
			m.zero = time.Now().Add(m.summary.Start.Sub(m.steady(time.Now())))
			if m.Load != nil { // one that offers none may come back from a loss of power
				m.summary.LateS = report.Seconds(max(0, time.Since(m.zero)))
			}
			m.Log.Info("the run starts", "in", time.Until(m.zero).Round(time.Millisecond), "at", m.summary.Start)
			return nil
		}
		if !poll.Sleep(ctx, time.Second) {
			return fmt.Errorf("no start time came; does one machine have --conduct? (%w)", err)
		}
	}
}

// awaitMembers waits until the nearest node knows of all others. A machine that
// never comes is for the report to tell of, and does not stop the run.
func (m *machine) awaitMembers(ctx context.Context) error {
	const period, patience = 250 * time.Millisecond, 90 * time.Second
	members := 0
	for began := time.Now(); members < len(m.Layout.Nodes); {
		if m.process != nil && !m.process.running() {
			return fmt.Errorf("the node exited; see %s", m.process.logPath)
		}
		if members > 0 && time.Since(began) > patience {
			m.note("only %d of %d nodes were members after %v", members, len(m.Layout.Nodes), patience)
			return nil
		}
		if !poll.Sleep(ctx, period) {
			return fmt.Errorf("%s never answered: %w", m.near.URL, ctx.Err())
		}
		asked, cancel := context.WithTimeout(ctx, askPatience)
		response, _ := m.near.Members(asked, &apiv1.MembersRequest{})
		cancel()
		members = len(response.GetMembers())
	}
	m.summary.SawAll = time.Now()
	return nil
}

// length is the same on every machine, so that no node goes while it is needed.
func (m *machine) length() time.Duration {
	length := m.Scenario.Duration() + m.Settle
	for _, e := range m.Scenario.Events {
		if e.Do == scenario.Scale {
			length = max(length, e.At+check.ScaleOutLimit+time.Second)
		}
	}
	return length
}

func (m *machine) play(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	// Tasks get until the run's end. The generator has a patience of its own.
	limited, stop := context.WithDeadline(ctx, m.zero.Add(m.length()))
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()
	defer stop()

	var generator *load.Process
	if m.Load != nil {
		var err error
		if generator, err = m.launchGenerator(ctx); err != nil {
			return err
		}
		defer generator.Kill()
	}
	if m.process != nil {
		tasks.Go(func() { m.watch(limited) })
		tasks.Go(func() { m.sampleWindow(limited) })
		tasks.Go(func() { m.followCores(limited) })
		tasks.Go(func() { m.followPublishes(limited) })
		tasks.Go(func() { m.keepJournal(limited) })
		tasks.Go(func() { m.servePower(limited) })
	}
	if m.Example != "" {
		tasks.Go(func() { m.conduct(limited) })
	}
	for i, e := range m.Scenario.Events {
		if m.process != nil && e.Do.IsFault() && e.At > m.now() {
			tasks.Go(func() { m.strike(limited, i, e) })
		}
	}
	if m.until(ctx, 0) {
		m.switches.Running.Store(1)
	}
	if generator != nil {
		summary, err := generator.Wait(nil)
		if err != nil {
			return err
		}
		m.update(func(s *Summary) { s.Load = summary })
	}
	<-limited.Done()
	tasks.Wait()
	if m.process != nil {
		m.lastLook(ctx)
	}
	return ctx.Err()
}

func (m *machine) job() load.Job {
	job := load.Job{
		Scenario: m.Scenario, Share: *m.Load, Gateways: m.Layout.gateways(), RecordPath: m.recordPath(),
		Patience: m.Settle, Overtime: farewell / 2, NameBuyers: m.office.Audits(), FirstBuyer: m.firstBuyer(), HeedWeights: true,
	}
	if m.Home {
		job.Home = m.summary.Node
	}
	return job
}

func (m *machine) launchGenerator(ctx context.Context) (*load.Process, error) {
	cmd := load.Command(ctx, m.Binary)
	generator, err := load.Launch(cmd, m.job())
	if err != nil {
		return nil, err
	}
	m.cpu.Generators = []int{cmd.Process.Pid}
	if err := generator.Begin(m.zero); err != nil {
		generator.Kill()
		return nil, fmt.Errorf("start the load: %w", err)
	}
	return generator, nil
}

func (m *machine) now() time.Duration { return time.Since(m.zero) }

// until waits for a moment of the scenario, and reports whether it came.
func (m *machine) until(ctx context.Context, at time.Duration) bool {
	return poll.Sleep(ctx, at-m.now())
}

func (m *machine) update(change func(*Summary)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	change(&m.summary)
}

func (m *machine) note(format string, args ...any) {
	note := fmt.Sprintf(format, args...)
	m.Log.Warn(note)
	m.update(func(s *Summary) { s.Notes = append(s.Notes, cmp.Or(s.Node, "a machine with no node")+": "+note) })
}
