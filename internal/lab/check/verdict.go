package check

import (
	"fmt"
	"strings"
	"time"
)

// Promise is a promise's name in report.json.
type Promise string

// The promises, in the order of report.json.
const (
	PublishedTwice Promise = "published_twice"
	OneSnapshot    Promise = "one_snapshot"
	OneResponse    Promise = "one_response"
	ScaleOutEnds   Promise = "scale_out_ends"
	Quota          Promise = "quota"
	LinkSlots      Promise = "link_slots"
)

// Violation tells of one broken promise.
type Violation struct {
	Promise Promise `json:"promise"`
	Account string  `json:"account"`
}

func (v Violation) String() string { return string(v.Promise) + ": " + v.Account }

// accountsKept bounds the accounts of each promise. The counts are complete.
const accountsKept = 20

// Findings counts violations, and tells of the first few of each promise.
type Findings struct {
	Counts     map[Promise]int `json:"counts"`
	Violations []Violation     `json:"violations"`
}

func (f *Findings) add(p Promise, count int, format string, args ...any) {
	if f.Counts == nil {
		f.Counts = map[Promise]int{}
	}
	f.Counts[p] += count
	kept := 0
	for _, v := range f.Violations {
		if v.Promise == p {
			kept++
		}
	}
	if kept < accountsKept {
		f.Violations = append(f.Violations, Violation{p, fmt.Sprintf(format, args...)})
	}
}

func (f *Findings) merge(other Findings) {
	for _, v := range other.Violations {
		f.add(v.Promise, 0, "%s", v.Account)
	}
	for p, n := range other.Counts {
		if f.Counts == nil {
			f.Counts = map[Promise]int{}
		}
		f.Counts[p] += n
	}
}

// Verdict is the judgement of a run.
type Verdict struct {
	Findings // Counts has all six promises
	// Unchecked says what the checker could not look at. A run with any proves
	// less than its counts suggest, and should be called invalid.
	Unchecked []string `json:"unchecked"`

	Automatic AutomaticScaleOuts `json:"automatic_scale_outs"`
	PeakLinks int                `json:"peak_links"`
	Instances map[string]Census  `json:"-"` // by function
	Faults    []Fault            `json:"-"`
}

// Kept reports whether no promise was broken.
func (v Verdict) Kept() bool { return len(v.Violations) == 0 }

// String has one line for each account.
func (v Verdict) String() string {
	var lines []string
	for _, violation := range v.Violations {
		lines = append(lines, violation.String())
	}
	if v.Kept() {
		lines = append(lines, "no promise was broken")
	}
	for _, gap := range v.Unchecked {
		lines = append(lines, "not checked: "+gap)
	}
	return strings.Join(lines, "\n")
}

// Judge checks every promise against the histories of one run's machines.
func Judge(histories ...History) Verdict {
	h := merge(histories)
	v := Verdict{Unchecked: h.Unchecked, Faults: h.Faults}
	v.Counts = map[Promise]int{PublishedTwice: 0, OneSnapshot: 0, OneResponse: 0, ScaleOutEnds: 0, Quota: 0, LinkSlots: 0}
	v.merge(h.Found)
	v.Instances = takeCensus(&h, &v.Findings)
	judgeCopies(&h, &v)
	judgePublishOrder(&h, &v)
	judgeSnapshots(&h, &v)
	judgeResponses(&h, &v)
	judgeScaleOuts(&h, &v)
	judgeQuota(&h, &v)
	judgeLinks(&h, &v)
	return v
}

func judgeLinks(h *History, v *Verdict) {
	for _, peak := range h.Links {
		v.PeakLinks = max(v.PeakLinks, peak.Links)
		if peak.Links > h.Config.LinkSlots {
			v.add(LinkSlots, 1, "%s had %d lazy links at once according to %s, and has %d slots",
				peak.Node, peak.Links, peak.Witness, h.Config.LinkSlots)
		}
	}
}

// clock formats a time so that it can be found in the nodes' logs.
func clock(t time.Time) string { return t.Format("15:04:05.000") }

func short(snapshot string) string { return snapshot[:min(len(snapshot), 12)] }
