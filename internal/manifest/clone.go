package manifest

import (
	"slices"
	"time"

	"go.yaml.in/yaml/v3"
)

// A CloneMode is what a manifest says under clone.
type CloneMode string

const (
	// CloneUnset and CloneOff both give replicas. Only CloneOff may replace a cloned revision.
	CloneUnset CloneMode = ""
	CloneOff   CloneMode = "off"
	CloneOn    CloneMode = "on"
	// CloneImplied is the mode of a function that was stored before the key existed, when all were cloned.
	CloneImplied CloneMode = "implied"
	// CloneRefused is what that becomes if a fresh start does not meet the rules. It gives replicas.
	CloneRefused CloneMode = "refused"
)

// Never is the MaxAge of a snapshot that needs no renewal.
const Never time.Duration = 0

// Cloning is the author's word that instances may be copies of one paused start.
type Cloning struct {
	// Clones start in milliseconds and share their heap, where replicas take a whole start and their own memory. It is
	// off because only the author knows what must be unique or fresh. Turn it on, by docs/cloning.md, for a function
	// that meets spikes. See journal/decisions/replicas-by-default.md.
	Mode CloneMode `json:"mode,omitempty"`
	// WarmupHosts are the hosts and databases that start-up may call.
	WarmupHosts []string `json:"warmup_hosts,omitempty"`
	// MaxAge bounds the time from the beginning of the parent's start to that of a clone.
	MaxAge time.Duration `json:"max_age,omitempty"`
	// RepeatSamples lets a server's warm-up send samples that call a host until its code is compiled, so that clones need not compile
	// in a spike. It is off because thousands of them could charge a card. Turn it on once they are harmless.
	// See journal/decisions/keeping-compiled-code.md.
	RepeatSamples bool `json:"repeat_samples,omitempty"`
}

// A Start describes the fresh start that a revision's snapshot came from. The node that
// takes the snapshot fills it in, whatever the client has sent.
type Start struct {
	At   time.Time `json:"at"` // when it began, by the agreed clock
	Node string    `json:"node"`
	// Reads is what it got from each host and database. A start that nobody attends must do as well.
	Reads map[string]HostReads `json:"reads,omitempty"`
	// Sample stands for the status and length of its answer to the sample, or is 0.
	Sample uint32 `json:"sample,omitempty"`
	// These are what a replica takes until it is ready.
	Took  time.Duration `json:"took"`
	Bytes int64         `json:"bytes"`
}

// HostReads sums up a start's calls to one host or database.
type HostReads struct {
	Answered bool     `json:"answered,omitempty"` // at least one went well
	Oddities []string `json:"oddities,omitempty"` // the ways in which others did not
	// Of answers that the node cannot read, as under TLS, it knows only the total size and the longest.
	Bytes        int64 `json:"bytes,omitempty"`
	LongestBytes int64 `json:"longest_bytes,omitempty"`
	// Needed says that the server has been seen to stop if it cannot reach its hosts.
	Needed bool `json:"needed,omitempty"`
}

// NewCloned is New for a manifest that says clone: true.
func NewCloned(name string) Function {
	f := New(name)
	f.Clone.Mode, f.Min, f.KeepsReplica = CloneOn, 0, true
	return f
}

// Cloned reports whether instances are clones, and not replicas that each start themselves.
func (f Function) Cloned() bool { return f.Clone.Mode == CloneOn || f.Clone.Mode == CloneImplied }

// Expiry returns the time from which no clone may start from the function's snapshot, if there is one.
func (f Function) Expiry() (at time.Time, expires bool) {
	return f.Start.At.Add(f.Clone.MaxAge), f.Cloned() && f.Clone.MaxAge != Never
}

// ClonedAt reports whether an instance that starts at that time is a clone.
func (f Function) ClonedAt(now time.Time) bool {
	expiry, expires := f.Expiry()
	return f.Cloned() && (!expires || now.Before(expiry)) && !f.HoldsReplacedSecret() && !f.reloadsUnseen()
}

// reloadsUnseen reports a server from before max_age existed that reloads data on a timer. Nothing bounds the age
// of its snapshot, and a node cannot tell whether a new clone's reload has worked.
func (f Function) reloadsUnseen() bool {
	mustBeFresh := func(host string) bool { return !slices.Contains(f.StaleHosts, host) }
	return f.Clone.Mode == CloneImplied && f.Runtime == RuntimeProcess && slices.ContainsFunc(f.BackgroundHosts, mustBeFresh)
}

// impliedCloning is what a function was allowed before it had to ask.
func (f Function) impliedCloning() Cloning {
	return Cloning{Mode: CloneImplied, WarmupHosts: slices.Concat(f.AllowHosts, f.Databases)}
}

func (f Function) validateClone(require func(ok bool, key, advice string, args ...any)) {
	c := f.Clone
	require(slices.Contains([]CloneMode{CloneUnset, CloneOff, CloneOn, CloneImplied, CloneRefused}, c.Mode), "clone", "%q is unknown", c.Mode)
	require(c.MaxAge == Never || c.MaxAge >= time.Second && c.MaxAge <= maxTime, "clone.max_age", "must be from 1s to a year, or never")
	for _, host := range c.WarmupHosts {
		known := hostPattern.MatchString(host) || secretPattern.MatchString(host)
		require(known, "clone.warmup_hosts", "%q is neither a host nor a database; spell it as in allow_hosts or databases", host)
	}
}

// An age is a time with its unit, or "never".
type age struct{ value *time.Duration }

func (a age) decode(key string, node *yaml.Node) error {
	if node.Value == "never" {
		*a.value = Never
	} else if node.Decode(a.value) != nil || *a.value == Never {
		return &settingError{key, "must be a time with its unit, such as 30m or 48h, or never; there is no unit above h"}
	}
	return nil
}

func cloneSettings(c *Cloning) settings {
	return settings{"warmup_hosts": &c.WarmupHosts, "max_age": age{&c.MaxAge}, "repeat_samples": &c.RepeatSamples}
}

// decodeClone takes true, false or a block of settings, which may be empty.
func (lines keyLines) decodeClone(key string, node *yaml.Node, c *Cloning) error {
	c.Mode = CloneOn
	if node.Kind != yaml.MappingNode {
		on := true
		if !decodeBool(node, &on) {
			return &settingError{key, "must be true, false, or lines with warmup_hosts and max_age"}
		}
		if !on {
			c.Mode = CloneOff
		}
		return nil
	}
	if err := lines.decode(key, node, cloneSettings(c)); err != nil {
		return err
	}
	if len(c.WarmupHosts) > 0 && lines[key+".max_age"] == 0 {
		return &settingError{key + ".warmup_hosts", "needs max_age beside it: how old a new clone's data from these hosts may be, such as 1h, or never"}
	}
	return nil
}
