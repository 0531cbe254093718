package takeover

import (
	"slices"
	"testing"
	"time"
)

// A rig is a node that serves revision 1, and has just begun to copy revision 2.
type rig struct {
	Tracker[int]
	t      *testing.T
	now    time.Duration
	main   int
	images map[int]Image
}

var whole = Image{Whole: true, Local: true}

func arriving(share float64) Image { return Image{Arriving: true, Arrived: share, Local: true} }

func newRig(t *testing.T) *rig {
	r := &rig{t: t, main: 2, images: map[int]Image{1: whole}}
	r.at(0, 2, arriving(0))
	return r
}

func (r *rig) at(seconds float64, id int, image Image) (overdue []int) {
	r.now, r.images[id] = time.Duration(seconds*float64(time.Second)), image
	r.Follow(r.now, r.main, func(id int) Image { return r.images[id] })
	return r.Step(r.now, nil, func(id int) bool { return id == r.main })
}

// release replaces the main revision, of which a share has arrived.
func (r *rig) release(seconds, share float64) {
	r.at(seconds, r.main, arriving(share))
	r.Replaced(r.now)
	r.main++
	r.at(seconds, r.main, Image{})
}

func (r *rig) mayStart(want ...int) {
	r.t.Helper()
	if got := r.MayStart(); !slices.Equal(got, want) {
		r.t.Fatalf("at %v the node may start %v, want %v", r.now, got, want)
	}
}

func TestReplacedImageStandsInUntilItsSuccessorIsWhole(t *testing.T) {
	r := newRig(t)
	r.StandIn(1)
	r.at(1, 2, arriving(0.5))
	r.mayStart(1)
	if r.Urgent(r.now) {
		t.Error("the successor is hurried, though nothing waits for it")
	}
	r.at(2, 2, whole)
	r.mayStart()
}

func TestStandInEndsAtTheLimitOrWithARollback(t *testing.T) {
	r := newRig(t)
	r.StandIn(1)
	r.at(0, 2, Image{})
	if overdue := r.at(Limit.Seconds(), 2, Image{}); !slices.Equal(overdue, []int{1}) {
		t.Errorf("%v are overdue", overdue)
	}
	r.Redirected()
	r.mayStart()
}

func TestCopyInHandServesUntilTheNewestIsWhole(t *testing.T) {
	r := newRig(t)
	r.release(10, 0.8)
	if id, _ := r.InHand(); id != 2 || !r.Urgent(r.now) {
		t.Fatalf("revision %d is in hand, urgent: %v", id, r.Urgent(r.now))
	}
	r.at(12, 2, whole)
	r.at(12, 3, arriving(0))
	r.release(20, 0.6)
	r.mayStart(2, 3)
	r.at(24, 3, whole)
	r.mayStart(3)
	r.at(36, 4, whole)
	r.mayStart()
}

func TestShortCopiesAreGivenUpUntilTheyAddUp(t *testing.T) {
	r := newRig(t)
	r.release(1.5, 0.1)
	r.mayStart()
	r.at(1.5, 3, arriving(0))
	r.release(3, 0.1)
	r.mayStart(3)
	r.at(30, 4, whole)
	if r.Outpaced() {
		t.Error("the node is still outpaced, long after the last release")
	}
}

func TestLimitCountsFromTheReplacementAndNotFromTheStart(t *testing.T) {
	r := newRig(t)
	r.release(10, 0.5)
	if overdue := r.at(49.9, 2, whole); len(overdue) > 0 {
		t.Fatalf("%v are overdue early", overdue)
	}
	if overdue := r.at(50, 2, whole); !slices.Equal(overdue, []int{2}) {
		t.Fatalf("%v are overdue", overdue)
	}
	r.Stop(2)
	r.at(51, 2, whole)
	r.mayStart()
}

func TestCopyInHandIsGivenUp(t *testing.T) {
	for name, happen := range map[string]func(*rig){
		"after a rollback":          func(r *rig) { r.Redirected() },
		"when the newest is stored": func(r *rig) { r.at(11, 3, Image{Local: true}) },
		"when it would end late":    func(r *rig) { r.at(30, 2, arriving(0.55)) },
		"when it is lost":           func(r *rig) { r.at(11, 2, Image{}) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.release(10, 0.5)
			happen(r)
			r.at(31, 2, whole)
			r.mayStart()
		})
	}
}

func TestInterimRevisionMakesWayOnlyOnANodeWithMemoryForOne(t *testing.T) {
	r := newRig(t)
	r.release(10, 0.8)
	r.at(12, 2, whole)
	if end, wait := r.MakeWay(r.now, 500, map[int]int64{1: 600, 2: 600}); end || !wait {
		t.Fatalf("with revision 1 about to go, end is %v and wait %v", end, wait)
	}
	if end, _ := r.MakeWay(r.now, 500, map[int]int64{2: 600}); !end {
		t.Fatal("the interim revision keeps the newest out")
	}
	r.Stop(2)
	r.at(13, 3, arriving(0))
	r.release(20, 0.6)
	r.mayStart()
}

func TestCopyThatTookAMomentToGetGoingIsKept(t *testing.T) {
	r := newRig(t)
	r.release(4, 0.08) // at 4% a second, after 2 s of nothing
	r.at(5, 2, arriving(0.11))
	r.mayStart(2)
}

func TestSuccessorIsHeldBackOnlyBrieflyAndOnlyOnABusyNode(t *testing.T) {
	if !HeldBack(time.Second, 4, 1) || HeldBack(time.Second, 0, 1) || HeldBack(5*time.Second, 4, 1) || HeldBack(time.Second, 4, 4) {
		t.Fail()
	}
}
