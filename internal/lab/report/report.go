// Package report scores a run and presents it: as report.json, as a page that
// needs nothing from outside, and as text for a terminal.
//
// A test bed feeds a Tally with what became of each buyer, describes what it
// saw of the fleet in Observations, and calls Build. The real bench and the
// simulator share all of the scoring, so their figures mean the same.
package report

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/forktree/forktree/internal/telemetry/purchase"
)

// A Testbed says what a run ran on.
type Testbed string

const (
	OneMachine   Testbed = "one-machine"
	Simulated    Testbed = "simulated"
	ManyMachines Testbed = "many-machines"
)

// A Report is report.json. Its figures cover the scored window, except for
// promises, scale-outs, the network and what is shown over time, which cover
// the whole run. Fields that end in S are seconds from the traffic's start.
type Report struct {
	Scenario       string   `json:"scenario"`
	Policy         string   `json:"policy"`
	Standby        string   `json:"standby"`
	Seed           uint64   `json:"seed"`
	Testbed        Testbed  `json:"testbed"`
	Valid          bool     `json:"valid"`
	InvalidBecause []string `json:"invalid_because"`

	LostPct    float64    `json:"lost_pct"` // over all functions' buyers
	Hardware   string     `json:"hardware,omitempty"`
	Sites      []int      `json:"sites"` // nodes in each
	DurationS  float64    `json:"duration_s"`
	ScoreS     [2]float64 `json:"score_s"`
	DeadlineMS float64    `json:"deadline_ms"`
	// IdleMB is the memory held for images or in reserve at the window's start, in
	// millions of bytes: the mean over the IdleNodes that had no instance, or 0.
	IdleMB    float64 `json:"idle_mb"`
	IdleNodes int     `json:"idle_nodes"`

	Functions          map[string]*Function `json:"functions"`
	ScaleOuts          []ScaleOut           `json:"scale_outs"`
	AutomaticScaleOuts AutomaticScaleOuts   `json:"automatic_scale_outs"`
	Network            Network              `json:"network"`
	Host               Host                 `json:"host"`
	Promises           Promises             `json:"promises"`
	Violations         []string             `json:"violations,omitempty"`
	Events             []Event              `json:"events,omitempty"`
	Notes              []string             `json:"notes,omitempty"`

	// TimeTable is time.md. Only a run of real processes has one.
	TimeTable string `json:"-"`
}

// Function holds one function's figures.
type Function struct {
	Offered    int64 `json:"offered"`
	Good       int64 `json:"good"`
	Late       int64 `json:"late"`
	Refused    int64 `json:"refused"`
	Failed     int64 `json:"failed"`
	Wrong      int64 `json:"wrong"`
	Unanswered int64 `json:"unanswered"`
	Stale      int64 `json:"stale"` // those of Late that came in time, but from replaced data
	// AtDeadNodes is the lost requests that had been sent to a node which was killed or frozen before it answered. SentLate is
	// the other lost ones that the generator itself sent over MaxLag after they were due. Both are still part of LostPct.
	AtDeadNodes int64 `json:"at_dead_nodes"`
	SentLate    int64 `json:"sent_late"`
	// Called is the calls of it that other functions' buyers needed. They count in CostRatio and ExecutionsPerRequest, and
	// are otherwise scored with those buyers.
	Called int64 `json:"called,omitempty"`

	LostPct            float64 `json:"lost_pct"`
	WorstSecondLostPct float64 `json:"worst_second_lost_pct"`
	WorstSiteLostPct   float64 `json:"worst_site_lost_pct"`
	P50MS              float64 `json:"p50_ms"` // of correct answers, late ones included
	P99MS              float64 `json:"p99_ms"`
	P999MS             float64 `json:"p999_ms"`
	// CapacityS runs from the window's start to the first of ten steps in a
	// row that are each 99% good. It is nil if there are none.
	CapacityS *float64 `json:"capacity_s"`
	// RecoveredS runs from the window's start to the end of the last step that
	// was under 99% good.
	RecoveredS float64 `json:"recovered_s"`
	// CostRatio is instance-seconds over the seconds spent on good answers.
	// It is 0 if there were none.
	CostRatio            float64 `json:"cost_ratio"`
	PeakInstances        int     `json:"peak_instances"`
	ExecutionsPerRequest float64 `json:"executions_per_request"`
	StagedImages         int     `json:"staged_images"`
	Forks                Forks   `json:"forks"`
	TreeDepth            int     `json:"tree_depth"`
	Orphans              Orphans `json:"orphans"`

	// CloneMS is the median time from order to first answer, on nodes that held the image. It is nil if there were none.
	CloneMS   *float64  `json:"clone_ms"`
	Publishes []Publish `json:"publishes"`

	// Purchases covers the whole run. With it, the counts above are of buyers, and the times are of their slowest steps.
	Purchases *purchase.Result `json:"purchases,omitempty"`

	Prediction *Prediction `json:"prediction,omitempty"`
	Seconds    []Second    `json:"seconds"`

	WrongInRun  int64     `json:"wrong_in_run"` // outside the scored window too
	Quota       int       `json:"quota"`
	SiteLostPct []float64 `json:"site_lost_pct"`
	Timeline    Timeline  `json:"timeline"`
	Tree        []Holder  `json:"tree,omitempty"`
}

// Second is one second of the run.
type Second struct {
	Offered   int64 `json:"offered"`
	Good      int64 `json:"good"`
	Instances int   `json:"instances"` // the most at any moment in it
}

// Forks counts new instances by how they got their memory.
type Forks struct {
	Local int `json:"local"`
	Lazy  int `json:"lazy"`
	Full  int `json:"full"`
	Cold  int `json:"cold,omitempty"` // replicas
}

// Orphans counts children whose parent failed them.
type Orphans struct {
	Seen    int `json:"seen"`
	Rescued int `json:"rescued"`
	Killed  int `json:"killed"`
}

// A Holder is a node in the fork tree.
type Holder struct {
	Node      string  `json:"node"`
	Site      string  `json:"site"`
	Parent    string  `json:"parent,omitempty"` // the node that sent it most; empty for a root
	Mode      string  `json:"mode,omitempty"`   // "lazy" or "full"; empty for a root
	StartS    float64 `json:"start_s"`          // when its image began to arrive; 0 or less if before the run
	WholeS    float64 `json:"whole_s"`          // when its image was whole; at most StartS if unknown
	Instances int     `json:"instances"`        // the most it ran

	// The other steps of its copy. Each is 0 if it did not happen or is unknown.
	OrderedS     float64 `json:"ordered_s,omitempty"` // a planner chose it
	ConnectedS   float64 `json:"connected_s,omitempty"`
	FirstByteS   float64 `json:"first_byte_s,omitempty"`
	WorkingSetS  float64 `json:"working_set_s,omitempty"`  // a lazy clone would have answered in time
	FirstAnswerS float64 `json:"first_answer_s,omitempty"` // its first instance was ready

	Fed string `json:"fed,omitempty"` // who fed its copy, and what that waited for
}

// A ScaleOut is the result of one explicit request.
type ScaleOut struct {
	Function string  `json:"function"`
	Wanted   int     `json:"wanted"`
	Ready    int     `json:"ready"`
	Outcome  string  `json:"outcome"` // "ready" or "failed"
	TookS    float64 `json:"took_s"`
	Reason   string  `json:"reason,omitempty"`
}

// AutomaticScaleOuts sums up those that the autoscaler began by itself.
type AutomaticScaleOuts struct {
	Count    int     `json:"count"`
	Failed   int     `json:"failed"`
	LongestS float64 `json:"longest_s"`
}

// Network describes the traffic between nodes. An image is counted as chunk
// bytes over the image's size on the wire.
type Network struct {
	PeakLinks          int          `json:"peak_links"`
	MaxImagesIntoSite  float64      `json:"max_images_into_site"`
	MaxImagesOutOfNode float64      `json:"max_images_out_of_node"`
	CopyCPUS           *float64     `json:"copy_cpu_s"` // for each image, at both ends together; nil if unknown
	SlowNodes          []string     `json:"slow_nodes,omitempty"`
	SiteLinkMbit       float64      `json:"site_link_mbit"` // Build fills it in if it is 0
	Links              []LinkSample `json:"links,omitempty"`
}

// A LinkSample is the use of the links since the sample before it.
type LinkSample struct {
	AtS         float64 `json:"at_s"`
	SiteInMbit  float64 `json:"site_in_mbit"`  // into the site that took most
	SiteOutMbit float64 `json:"site_out_mbit"` // out of the site that sent most
	NodeOutMbit float64 `json:"node_out_mbit"` // out of the node that sent most
}

// Host says how hard the test bed itself was pressed.
type Host struct {
	CPUPct            float64 `json:"cpu_pct"`
	GeneratorLagP99MS float64 `json:"generator_lag_p99_ms"`
	// CPUSeconds covers the scored window, by kind of process.
	CPUSeconds map[string]float64 `json:"cpu_seconds,omitempty"`
	// CPUMicrosPerRequest divides the same window's time by all requests that buyers offered in it.
	CPUMicrosPerRequest RequestCost `json:"cpu_us_per_request,omitzero"`
	// WorkedPct is the share of the time that the hosts did not withhold in which the cores ran something.
	WorkedPct float64             `json:"worked_pct,omitempty"`
	Nodes     map[string]NodeWork `json:"nodes,omitempty"`
}

// A RequestCost is in microseconds of a core. Time that the host withheld is in none of its parts.
type RequestCost struct {
	Nodes     float64 `json:"nodes"` // with etcd
	Instances float64 `json:"instances"`
	Lab       float64 `json:"lab"`
	Other     float64 `json:"other"`
}

// Promises counts violations; all should be 0.
type Promises struct {
	PublishedTwice int `json:"published_twice"`
	OneSnapshot    int `json:"one_snapshot"`
	OneResponse    int `json:"one_response"`
	ScaleOutEnds   int `json:"scale_out_ends"`
	Quota          int `json:"quota"`
	LinkSlots      int `json:"link_slots"`
}

// Broken is the number of violations of all promises.
func (p Promises) Broken() int {
	return p.PublishedTwice + p.OneSnapshot + p.OneResponse + p.ScaleOutEnds + p.Quota + p.LinkSlots
}

// Fence is the Do of an Event that no scenario names: the fleet ran its fencing command.
const Fence = "fence"

// An Event is one of the scenario's events, as it was carried out.
type Event struct {
	AtS    float64  `json:"at_s"`
	ForS   float64  `json:"for_s,omitempty"`
	Do     string   `json:"do"`
	Target string   `json:"target,omitempty"` // as the scenario names it, or the function
	Hit    []string `json:"hit,omitempty"`    // the nodes, sites or instances
	Note   string   `json:"note,omitempty"`
}

// Err says why the run should end with a failure: a broken promise, a wrong
// answer or an invalid run. Lost checkouts alone are a result, not a failure.
func (r *Report) Err() error {
	var reasons []string
	if n := r.Promises.Broken(); n > 0 {
		reasons = append(reasons, fmt.Sprintf("promises were broken %d times", n))
	}
	var wrong int64
	for _, f := range r.Functions {
		wrong += f.WrongInRun
	}
	if wrong > 0 {
		reasons = append(reasons, fmt.Sprintf("%d answers were wrong", wrong))
	}
	if !r.Valid {
		reasons = append(reasons, "the run is invalid: "+strings.Join(r.InvalidBecause, "; "))
	}
	if len(reasons) == 0 {
		return nil
	}
	return errors.New(strings.Join(reasons, "; "))
}

// Write leaves report.json, report.html and any time.md in dir, which it creates.
func (r *Report) Write(dir string) error {
	data, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return fmt.Errorf("encode the report: %w", err)
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(dir, "report.json"), append(data, '\n'), 0o644); err != nil {
		return err
	}
	if r.TimeTable != "" {
		if err := os.WriteFile(filepath.Join(dir, "time.md"), []byte(r.TimeTable), 0o644); err != nil {
			return err
		}
	}
	page, err := r.HTML()
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, "report.html"), page, 0o644)
}

// Read loads a report.json.
func Read(path string) (*Report, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var r Report
	if err := json.Unmarshal(data, &r); err != nil {
		return nil, fmt.Errorf("%s is not a report: %w", path, err)
	}
	for name, f := range r.Functions {
		if f == nil {
			return nil, fmt.Errorf("%s is not a report: function %s has no figures", path, name)
		}
	}
	return &r, nil
}
