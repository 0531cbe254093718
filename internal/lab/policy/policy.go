// Package policy defines the rivals that forktree is measured against. Each is
// a set of planner choices plus a few things that a harness must arrange, so
// the product has no branch for any of them, and real and simulated runs share
// the definitions.
package policy

import (
	"fmt"
	"strings"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/plan"
)

// Default names the product as shipped.
const Default = "forktree"

// A Policy is one way to meet a spike.
type Policy struct {
	Name    string
	Summary string
	Plan    plan.Policy

	// Staged: every node holds every image before the run, free of charge.
	Staged bool
	// Cold: an instance asked for during the run appears exactly the
	// function's cold-start time later, and counts as an instance meanwhile.
	Cold bool
	// Replicas: the functions say clone: false, so each instance really starts itself.
	Replicas bool
	// Prestarted: the instances that Start lists run from beginning to end.
	Prestarted bool
	// Scheduled: a window for the instances that Announced gives is open from
	// beginning to end. The product does the rest.
	Scheduled bool
	// Knative: a Decider sets each function's total, as a scale hold.
	Knative bool
	// Doubling: a node forwards only a whole image, and to one child at a time,
	// in the order of ServeFirst.
	Doubling bool
}

// All returns every policy, the default first.
func All() []Policy {
	shipped := plan.Default{}
	return []Policy{
		{Name: Default, Summary: "the product as shipped", Plan: shipped},
		{Name: "cold", Summary: "our decisions, with cold starts", Plan: shipped, Staged: true, Cold: true},
		{Name: "replicas", Summary: "the product with no cloning: each instance starts itself", Plan: shipped, Replicas: true},
		{Name: "knative", Summary: "Knative's decider, with cold starts", Plan: manual{}, Staged: true, Cold: true, Knative: true},
		{Name: "knative-clone", Summary: "Knative's decider, with our forks", Plan: manual{}, Knative: true},
		{Name: "star", Summary: "every node copies the whole image from the publishers", Plan: star{}},
		{Name: "doubling", Summary: "a tree of whole-image copies", Plan: doubling{}, Doubling: true},
		{Name: "lazy-only", Summary: "lazy forks alone", Plan: lazyOnly{}},
		{Name: "full-only", Summary: "full forks alone", Plan: fullOnly{}},
		{Name: "random", Summary: "placement without heat", Plan: blind{}},
		{Name: "staged", Summary: "the image on every node beforehand", Plan: shipped, Staged: true},
		{Name: "prestarted", Summary: "the peak's instances started beforehand", Plan: shipped, Staged: true, Prestarted: true},
		{Name: "scheduled", Summary: "the on-sale announced with `forktree schedule`", Plan: shipped, Scheduled: true},
	}
}

// Configure sets what the policy asks of a function's manifest.
func (p Policy) Configure(fn *manifest.Function) {
	if p.Replicas {
		// A function that is only called keeps one, since its start can outlast the timeout of a caller's sample.
		fn.Clone, fn.KeepsReplica = manifest.Cloning{Mode: manifest.CloneOff}, fn.Private
	}
}

// Named finds a policy.
func Named(name string) (Policy, error) {
	var known []string
	for _, p := range All() {
		if p.Name == name {
			return p, nil
		}
		known = append(known, p.Name)
	}
	return Policy{}, fmt.Errorf("there is no policy %q; choose from %s", name, strings.Join(known, ", "))
}

// manual leaves the number of instances to scale requests.
type manual struct{ plan.Default }

func (manual) Automatic() bool { return false }

const noOtherMode = "the policy has no other mode"

type lazyOnly struct{ plan.Default }

func (lazyOnly) Mode(plan.ModeFacts) plan.Mode {
	return plan.Mode{Lazy: true, Eager: true, Why: noOtherMode}
}

type fullOnly struct{ plan.Default }

func (fullOnly) Mode(plan.ModeFacts) plan.Mode { return plan.Mode{Why: noOtherMode} }
