// Package labnode fits a node out for experiments. It is the only code
// that sets node.Hooks, and only `forktree-lab lab node` calls it, so a production
// node cannot be given a rival's policy, a fault or a bug.
package labnode

import (
	"encoding/json"
	"os"
	"strings"
	"syscall"
	"time"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/lab/host"
	"github.com/forktree/forktree/internal/lab/policy"
	"github.com/forktree/forktree/internal/memory/depot"
	"github.com/forktree/forktree/internal/node"
	"github.com/forktree/forktree/internal/runtime"
)

// FlagName is the flag of `forktree-lab lab node` that carries Settings.
const FlagName = "lab"

// CrashAtVariable names an environment variable. The node kills itself on
// reaching the step of publishing that it holds the label of.
// It and the next only plant a fault, so there is no gain to measure, and only a test sets them. See journal/decisions/publishing.md.
const CrashAtVariable = "FORKTREE_LAB_CRASH_AT"

// StallAtVariable names another, which counts only beside that one. Whatever reaches its step goes no further.
const StallAtVariable = "FORKTREE_LAB_STALL_AT"

// Settings are all that the lab tells a node. The zero value changes nothing.
// Each plants a rival's policy, a fault or a bug, or takes a profile. They gain a product nothing, so only a harness turns
// them on, for the run that needs them. See journal/decisions/rivals.md, journal/measurements/faults.md and journal/decisions/checker.md.
type Settings struct {
	Policy     string                   `json:"policy,omitempty"`
	ColdStart  map[string]time.Duration `json:"cold_start_ns,omitempty"` // by function, for a cold policy
	Switches   string                   `json:"switches,omitempty"`      // the file of the node's Switches
	Profile    string                   `json:"profile,omitempty"`       // the file for a CPU profile
	CapLink    bool                     `json:"cap_link,omitempty"`      // traffic with other nodes keeps to Switches.LinkKbit
	DiskMBPerS float64                  `json:"disk_mb_s,omitempty"`     // reads of cached images keep to this rate
	Ration     string                   `json:"ration,omitempty"`        // the folder of a host.Ration to join
	Bug        Bug                      `json:"bug,omitempty"`

	HoldWarmUps bool `json:"hold_warm_ups,omitempty"` // see TurnVariable
}

// Flag returns the settings as one argument of the command line.
func (s *Settings) Flag() string { return "--" + FlagName + "=" + s.String() }

// String, Set and Type make Settings a flag's value.
func (s *Settings) String() string {
	text, _ := json.Marshal(s) // it has no field that can fail
	return string(text)
}

func (s *Settings) Set(text string) error { return json.Unmarshal([]byte(text), s) }
func (s *Settings) Type() string          { return "json" }

// Apply sets the node's hooks. What it opens stays open until the process ends.
func (s *Settings) Apply(config *node.Config) (err error) {
	if s.Ration != "" {
		if err := host.JoinRation(s.Ration); err != nil {
			return err
		}
	}
	switches := new(Switches)
	if s.Switches != "" {
		if switches, _, err = OpenSwitches(s.Switches); err != nil {
			return err
		}
	}
	config.Hooks.HeatStale = func() bool { return switches.StaleHeat.Load() > 0 }
	config.Hooks.Depot.SlotsTaken = func() bool { return switches.FillSlots.Load() > 0 }
	if label := os.Getenv(CrashAtVariable); label != "" {
		config.Hooks.PublishStep = func(step string) {
			if step == label {
				syscall.Kill(os.Getpid(), syscall.SIGKILL)
			}
			if step == label || step == os.Getenv(StallAtVariable) {
				select {}
			}
		}
	}
	if s.CapLink {
		config.Network = newCappedNetwork(&switches.LinkKbit)
	}
	if s.DiskMBPerS > 0 {
		config.Hooks.Depot.WrapCacheReads = holdReads(s.DiskMBPerS * 1e6)
	}
	if s.Profile != "" {
		profileOnSignal(s.Profile)
	}
	if err := s.applyPolicy(config, switches); err != nil {
		return err
	}
	err = s.Bug.plant(config)
	if s.HoldWarmUps {
		holdWarmUps(config, switches)
	}
	return err
}

func (s *Settings) applyPolicy(config *node.Config, switches *Switches) error {
	if s.Policy == "" || s.Policy == policy.Default {
		return nil
	}
	p, err := policy.Named(s.Policy)
	if err != nil {
		return err
	}
	config.Hooks.Policy = p.Plan
	if p.Cold {
		config.Hooks.WrapRuntime = func(r runtime.Runtime) runtime.Runtime { return coldRuntime{r, s.ColdStart, switches} }
	}
	if p.Staged {
		config.Hooks.Started = func(c *catalog.Catalog, d *depot.Depot) { go keepStaged(c, d) }
	}
	if p.Doubling {
		// A local cluster's nodes are named for their sites.
		t := &turns{sameSite: func(name string) bool { return strings.HasPrefix(name, config.Site+"-") }}
		config.Hooks.Depot.HoldStream = t.hold
	}
	return nil
}
