package labcli

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/forktree/forktree/internal/lab/fleet"
	"github.com/forktree/forktree/internal/lab/scenario"
)

func fleetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "fleet",
		Short: "Run a scenario on many machines",
		Long: `Start "probe" or "run" on every machine, by whatever means you manage them with,
collect the small file that each writes, and give those to "floor" or "merge".
docs/lab.md has the whole procedure.`,
		Example: "  forktree-lab fleet merge scenarios/onsale-16.yaml summaries/*.json.gz",
	}
	cmd.AddCommand(withJSON(probeCommand(), "the probe"), withJSON(floorCommand(), "the figures"),
		withJSON(fleetRunCommand(), "the machine's summary"), withJSON(mergeCommand(), "the report"))
	return cmd
}

// place holds the flags that tell a machine where it stands.
type place struct {
	hosts, host, out string
	port             int
}

func (p *place) register(cmd *cobra.Command, out string) {
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringVar(&p.hosts, "hosts", "", "file with one host for each of the scenario's nodes, site after site; HOST+K is the Kth of several on one machine")
	flags.StringVar(&p.host, "host", "", "this machine, as that file spells it. With HOST for HOST+0, HOST+1 and so on, all those run, each on cores of its own")
	flags.IntVar(&p.port, "port", 7700, "the first of the eight ports that each node has; those of HOST+K lie 8K higher")
	flags.StringVar(&p.out, "out", out, "the file to write")
	cmd.MarkFlagRequired("hosts")
}

func (p *place) resolve(cmd *cobra.Command, path string) (s *scenario.Scenario, l fleet.Layout, node int, err error) {
	if s, err = loadScenario(cmd, path); err != nil {
		return nil, l, 0, err
	}
	if l, err = fleet.ReadLayout(s, p.hosts, p.port); err != nil {
		return nil, l, 0, err
	}
	if node = l.Index(p.host); node == fleet.NoNode && p.host != "" && len(l.NodesOn(p.host)) == 0 {
		err = fmt.Errorf("%s does not list %s", p.hosts, p.host)
	}
	return s, l, node, err
}

// hasParts reports whether --host names a machine of several nodes, and not one of those.
func (p *place) hasParts(l fleet.Layout) bool { return p.host != "" && l.Index(p.host) == fleet.NoNode }

// runParts repeats this process's command line for each of the machine's nodes. Later flags replace earlier ones.
func (p *place) runParts(cmd *cobra.Command, l fleet.Layout, more func(nth int, host string) []string) error {
	own, forNode := os.Args[1:], []string(nil)
	if dash := slices.Index(own, "--"); dash >= 0 {
		own, forNode = own[:dash], own[dash:]
	}
	var parts []fleet.Part
	for nth, node := range l.NodesOn(p.host) {
		part := fleet.Part{Host: l.Hosts[node], Out: fmt.Sprint(p.out, ".", nth)}
		part.Args = slices.Concat(own, []string{"--host=" + part.Host, "--out=" + part.Out}, more(nth, part.Host), forNode)
		parts = append(parts, part)
	}
	return fleet.RunParts(cmd.Context(), parts, p.out)
}

func probeCommand() *cobra.Command {
	var where place
	var start int64
	cmd := &cobra.Command{
		Use:     "probe SCENARIO.yaml",
		Short:   "Measure this machine's links, processor and memory, while all others do",
		Example: "  forktree-lab fleet probe scenarios/onsale-16.yaml --hosts hosts --host edge1 --start $START",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			_, layout, node, err := where.resolve(cmd, args[0])
			if err != nil {
				return err
			}
			if where.hasParts(layout) {
				return where.runParts(cmd, layout, func(int, string) []string { return nil })
			}
			if node == fleet.NoNode || time.Now().Unix() > start {
				return errors.New("a probe needs --host, and a --start that has not yet passed")
			}
			probe, err := fleet.RunProbe(cmd.Context(), layout, node, time.Unix(start, 0))
			if err != nil {
				return err
			}
			return errors.Join(fleet.WriteFile(where.out, probe), printIfJSON(cmd, probe))
		},
	}
	where.register(cmd, "probe.json.gz")
	cmd.Flags().Int64Var(&start, "start", 0, "when all machines begin, in seconds since 1970")
	return cmd
}

func floorCommand() *cobra.Command {
	var wireMB, memoryMB float64
	var costsPath string
	cmd := &cobra.Command{
		Use:     "floor PROBE...",
		Short:   "Sum up a fleet's probes, and work out the least time that a fork can take",
		Example: "  forktree-lab fleet floor probes/*.json.gz --costs costs.yaml",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			probes, err := fleet.ReadFiles[fleet.Probe](paths)
			if err != nil {
				return err
			}
			floor := fleet.FloorOf(probes, wireMB, memoryMB)
			if err := errors.Join(floor.Write(forPeople(cmd)), printIfJSON(cmd, floor)); err != nil || costsPath == "" {
				return err
			}
			costs, err := fleet.Costs(probes)
			if err != nil {
				return err
			}
			return costs.Write(costsPath)
		},
	}
	cmd.Flags().Float64Var(&wireMB, "wire-mb", 623, "the image's size on the wire; the default is the burst's")
	cmd.Flags().Float64Var(&memoryMB, "memory-mb", 665, "its size in memory")
	cmd.Flags().StringVar(&costsPath, "costs", "", "also describe the fleet in this `file`, for sim --costs")
	return cmd
}

func fleetRunCommand() *cobra.Command {
	var where place
	var o fleet.Options
	var trial trialFlags
	var share string
	var through []string
	cmd := &cobra.Command{
		Use:   "run SCENARIO.yaml [-- NODE FLAGS]",
		Short: "Play this machine's part in a run: its node, its load, its faults and its checks",
		Long: `Starts this machine's node or nodes, waits for the common start time, offers its share of
the load, and writes a summary when the run has ended. Exactly one machine needs
--conduct: it deploys, starts the first instances and sets the start time. A
machine without --host has no node.`,
		Example: "  forktree-lab fleet run scenarios/onsale-16.yaml --hosts hosts --host edge1",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			o.NodeArgs, o.Log = args[1:], slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
			if o.Scenario, o.Layout, o.Node, err = where.resolve(cmd, args[0]); err != nil {
				return err
			}
			if where.hasParts(o.Layout) {
				return where.runParts(cmd, o.Layout, func(nth int, host string) []string { return partFlags(o, share, nth, host) })
			}
			o.Standby = trial.standby
			if o.Policy, err = trial.apply(cmd, o.Scenario); err != nil {
				return err
			}
			if err = chooseShare(&o, share); err != nil {
				return err
			}
			for _, host := range through {
				nodes := o.Layout.NodesOn(host)
				if node := o.Layout.Index(host); node != fleet.NoNode {
					nodes = []int{node}
				}
				if len(nodes) == 0 {
					return fmt.Errorf("--deploy-through names %s, which %s does not list", host, where.hosts)
				}
				o.Through = append(o.Through, nodes...)
			}
			if o.Binary, err = os.Executable(); err != nil {
				return err
			}
			summary, err := fleet.Run(cmd.Context(), o)
			if err != nil {
				return err
			}
			return errors.Join(fleet.WriteFile(where.out, summary), printIfJSON(cmd, summary))
		},
	}
	where.register(cmd, "summary.json.gz")
	flags := cmd.Flags()
	flags.StringVar(&o.TokenFile, "token-file", "", "file that holds the join token")
	flags.StringVar(&o.Data, "data", "", "a new folder, for the node's data and log")
	trial.register(cmd)
	flags.StringVar(&share, "load", "own", "the traffic to offer: own (the node's), none, or `PART/PARTS` of the whole fleet's, from 0")
	flags.StringVar(&o.Example, "conduct", "", "conduct the run, deploying the checkout example in this `folder`, or the one beside it of a function's runtime")
	flags.StringSliceVar(&through, "deploy-through", nil, "deploy servers only through these `hosts`, those with the fleet's oldest CPU")
	flags.DurationVar(&o.Patience, "patience", 15*time.Minute, "how long to wait for the start time")
	flags.DurationVar(&o.Lead, "lead", 8*time.Second, "the notice that the conductor gives of the start, up to 25s")
	flags.DurationVar(&o.Settle, "settle", scenario.Settle, "how long the run lasts after its traffic; the same on all machines")
	// With this a run's record outlasts a loss of power; its cost was not measured. It is off because it needs such storage.
	// Use it in runs that cut the power, as in journal/measurements/real-machines.md.
	flags.StringVar(&o.Journal, "journal", "", "a new file, on storage that keeps its power; the same command then takes up the run again after a loss of power")
	// With this a lost site's rights can be fenced. It is off because the product's default has no such command. Use it to
	// measure a cluster that has one; journal/decisions/fencing.md has what fencing gains.
	flags.BoolVar(&o.ConfirmPower, "confirm-power", false, "give the nodes a confirming command, with which a whole dead site can be fenced")
	// A profile shows where the CPU went. It is off because taking it disturbs the run, by how much was not measured. Use it
	// to explain a loss, as in journal/decisions/chunks.md.
	flags.BoolVar(&o.Profile, "cpu-profile", false, "profile the node over the scored window, into --data")
	cmd.MarkFlagRequired("token-file")
	cmd.MarkFlagRequired("data")
	return cmd
}

// partFlags give each of a machine's nodes files of its own. The first alone conducts, or offers a share of the whole fleet's load.
func partFlags(o fleet.Options, share string, nth int, host string) []string {
	flags := []string{"--data=" + filepath.Join(o.Data, host)}
	if o.Journal != "" {
		flags = append(flags, fmt.Sprint("--journal=", o.Journal, ".", nth))
	}
	if nth > 0 {
		flags = append(flags, "--conduct=")
	}
	if nth > 0 && share != "own" {
		flags = append(flags, "--load=none")
	}
	return flags
}

func chooseShare(o *fleet.Options, text string) error {
	switch {
	case text == "none":
		return nil
	case o.Journal != "":
		return errors.New("a generator's record does not survive a loss of power; use --load none, and offer the load from other machines")
	case text == "own" && o.Node != fleet.NoNode:
		o.Load, o.Home = fleet.OwnShare(o.Layout, o.Node), true
		return nil
	}
	o.Load = &scenario.Share{}
	if _, err := fmt.Sscanf(text, "%d/%d", &o.Load.Part, &o.Load.Parts); err != nil {
		return fmt.Errorf("--load must be own (with --host), none or PART/PARTS, not %q", text)
	}
	return o.Load.Validate(o.Scenario.Fleet)
}

func mergeCommand() *cobra.Command {
	var out string
	var described []string
	var floor time.Duration
	cmd := &cobra.Command{
		Use:     "merge SCENARIO.yaml SUMMARY...",
		Short:   "Check the promises over all machines' summaries, and write the report",
		Example: "  forktree-lab fleet merge scenarios/onsale-100.yaml collected/*/summary.json.gz --out out/onsale-100",
		Args:    cobra.MinimumNArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			s, err := loadScenario(cmd, args[0])
			if err != nil {
				return err
			}
			summaries, err := fleet.ReadFiles[fleet.Summary](args[1:])
			if err != nil {
				return err
			}
			s.Seed = summaries[0].Seed
			faults := make([]fleet.OperatorFault, len(described))
			for i, text := range described {
				if faults[i], err = fleet.ParseFault(text); err != nil {
					return err
				}
			}
			result, err := fleet.Merge(s, summaries, faults, floor)
			if err == nil {
				err = result.Write(out)
			}
			if err != nil {
				return err
			}
			return summarize(cmd, result, out)
		},
	}
	cmd.Flags().StringVar(&out, "out", "out/fleet", "the output folder")
	cmd.Flags().DurationVar(&floor, "floor", 0, "the least time for a copy, as \"fleet floor\" gives it, for the limit in time.md (default: by the scenario's links)")
	cmd.Flags().StringArrayVar(&described, "fault", nil, "a fault that you inflicted, as `DO,NODE[+NODE],FROM_S[,TO_S]`; a loss of power is a kill")
	return cmd
}
