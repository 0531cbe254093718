package api

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/plan/readiness"
	"github.com/forktree/forktree/internal/telemetry/event"
)

// A Glance is all that the dashboard shows of a node, in a few hundred bytes.
type Glance struct {
	Name string `json:"name"`
	// Uptime dates the counters by the node's own clock, so that rates do not
	// depend on how long the glance took to come.
	Uptime    float64  `json:"uptime"`
	Heat      float64  `json:"heat"`
	Roles     []string `json:"roles,omitempty"`
	Draining  bool     `json:"draining,omitempty"`
	Slots     int      `json:"slots"`
	SlotsUsed int      `json:"slots_used,omitempty"`

	Functions map[string]*FunctionGlance `json:"functions,omitempty"`
}

// A FunctionGlance is one function on one node.
type FunctionGlance struct {
	Rights   int    `json:"rights,omitempty"`
	Offered  uint64 `json:"offered,omitempty"` // counted as they end, so none in flight looks lost
	Answered uint64 `json:"answered,omitempty"`
	// Instances are counted by mode, or as "starting".
	Instances map[string]int `json:"instances,omitempty"`
	// Others counts those of Instances that are not the main revision's, by their revision's number.
	Others map[int64]int `json:"others,omitempty"`

	// Of the main snapshot.
	Stored bool         `json:"stored,omitempty"`
	Image  *ImageGlance `json:"image,omitempty"`
	Orphan event.Kind   `json:"orphan,omitempty"` // orphaned, rescued or image-lost

	Readiness readiness.Node `json:"readiness,omitzero"`

	Queue *QueueGlance `json:"queue,omitempty"` // nil without a waiting room

	ScaleOuts []ScaleOutGlance `json:"scale_outs,omitempty"` // that it planned lately
}

// A QueueGlance is a waiting room in the whole fleet, as one node sees it.
type QueueGlance struct {
	Closed  bool `json:"closed,omitempty"`
	Waiting int  `json:"waiting"`
	Active  int  `json:"active"`
	Seconds int  `json:"seconds"` // that a newcomer would wait; 0 if that is not known
}

// An ImageGlance is a node's place in the fork tree.
type ImageGlance struct {
	Percent  int    `json:"percent"`
	Lazy     bool   `json:"lazy,omitempty"`
	Standby  bool   `json:"standby,omitempty"` // it comes, or came, slowly and ahead of demand
	Source   string `json:"source,omitempty"`  // empty for a root
	FromDisk bool   `json:"from_disk,omitempty"`
}

// A ScaleOutGlance is a scale-out, automatic if it has a site.
type ScaleOutGlance struct {
	ID      string    `json:"id"`
	Site    string    `json:"site,omitempty"`
	Began   time.Time `json:"began"`
	Wanted  int       `json:"wanted"`
	Ready   int       `json:"ready"`
	Outcome string    `json:"outcome,omitempty"` // empty while it is open, and "short" if demand fell before it was ready
	Seconds float64   `json:"seconds,omitempty"`
	Reason  string    `json:"reason,omitempty"`
}

func (s *Server) glance(function string) *Glance {
	state, stats := s.config.Backend.State(function), s.config.Depot.Stats()
	g := &Glance{
		Name: s.config.Name, Uptime: time.Since(s.started).Round(time.Millisecond).Seconds(),
		Heat: float64(int(state.Heat*100)) / 100, Draining: state.Draining,
		Slots: stats.SlotsUsed + stats.SlotsFree, SlotsUsed: stats.SlotsUsed, Functions: map[string]*FunctionGlance{},
	}
	for role, plays := range map[string]bool{"planner": state.Planner == g.Name, "lead": state.Leads, "etcd leader": s.config.Catalog.IsLeader()} {
		if plays {
			g.Roles = append(g.Roles, role)
		}
	}
	slices.Sort(g.Roles)

	view, images, stored := s.config.Catalog.View(), s.config.Depot.Images(), s.config.Depot.Stored()
	revisions := map[string]int64{} // by snapshot
	for name, f := range state.Functions {
		for _, p := range slices.Backward(view.Functions[name].History()) {
			revisions[p.Snapshot.String()] = p.Generation
		}
		id := view.Functions[name].Snapshot.ID()
		fg := &FunctionGlance{Rights: f.Rights, Offered: f.Answered + f.Refused + f.Failed, Answered: f.Answered, Stored: slices.Contains(stored, id), Instances: map[string]int{}, Others: map[int64]int{}}
		for _, image := range images {
			if image.ID == id {
				fg.Image = &ImageGlance{Percent: 100 * image.Have / image.Total, Lazy: image.Lazy, Standby: image.Standby || image.Ahead, FromDisk: image.FromDisk}
				fg.Image.Source = mainSource(image, stats.BytesReceived)
			}
		}
		if q := f.Room; q.On {
			fg.Queue = &QueueGlance{q.Closed, q.Waiting, q.Active, int(math.Ceil(q.Wait.Seconds()))}
		}
		fg.Readiness = f.Readiness
		fg.Orphan, fg.ScaleOuts = s.digest.read(s.config, name, id.String())
		g.Functions[name] = fg
	}
	for _, instance := range state.Instances {
		fg := g.Functions[instance.Function]
		switch {
		case fg == nil:
			continue
		case instance.Ready:
			fg.Instances[instance.Mode]++
		default:
			fg.Instances["starting"]++
		}
		if number := revisions[instance.Snapshot]; number != view.Functions[instance.Function].Main {
			fg.Others[number]++
		}
	}
	return g
}

// scaleOutsDigested is how many of each function's scale-outs a planner shows.
const scaleOutsDigested = 4

// A digest follows the event log, so that a glance reads only what is new.
type digest struct {
	mu        sync.Mutex
	seq       uint64
	orphans   map[string]event.Kind       // by snapshot
	scaleOuts map[string][]ScaleOutGlance // by function, oldest first
}

func (d *digest) read(config Config, function, snapshot string) (event.Kind, []ScaleOutGlance) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.orphans == nil {
		d.orphans, d.scaleOuts = map[string]event.Kind{}, map[string][]ScaleOutGlance{}
	}
	for _, e := range config.Events.After(d.seq) {
		switch d.seq = e.Seq; e.Kind {
		case event.Orphaned, event.Rescued, event.ImageLost:
			d.orphans[e.Snapshot] = e.Kind
		case event.FetchStarted, event.Evicted:
			delete(d.orphans, e.Snapshot)
		case event.ScaleOutBegan, event.ScaleOutReady, event.ScaleOutFailed:
			list := slices.DeleteFunc(d.scaleOuts[e.Function], func(s ScaleOutGlance) bool { return s.ID == e.ScaleOut })
			latest := ScaleOutGlance{
				ID: e.ScaleOut, Site: config.Site, Began: e.Time.Add(-e.Took), Wanted: e.Wanted, Ready: e.Ready,
				Outcome: outcomeOf[e.Kind], Seconds: e.Took.Seconds(), Reason: e.Reason,
			}
			if e.Kind == event.ScaleOutReady && e.Ready < e.Wanted {
				latest.Outcome = "short"
			}
			d.scaleOuts[e.Function] = append(list[max(0, len(list)+1-scaleOutsDigested):], latest)
		}
	}
	deleted := config.History.Deleted(function)
	return d.orphans[snapshot], slices.DeleteFunc(slices.Clone(d.scaleOuts[function]), func(s ScaleOutGlance) bool { return s.Began.Before(deleted) })
}

var outcomeOf = map[event.Kind]string{event.ScaleOutReady: "ready", event.ScaleOutFailed: "failed"}
