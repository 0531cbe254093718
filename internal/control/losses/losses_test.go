package losses

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/control/rehearsal"
	"github.com/forktree/forktree/internal/telemetry/score"
)

const (
	start = 1_800_000_000 // on the hour
	day   = 24 * 3600
	ms    = time.Millisecond
)

// A fake is a node with the function shop, and a clock that the test moves.
type fake struct {
	testing.TB
	name, dir string
	*Recorder
	node Node
	shop Function
	at   int64
}

func newFake(t testing.TB, name string, at int64) *fake {
	f := &fake{TB: t, name: name, dir: t.TempDir(), node: Node{Cores: 8, IdleCores: 6, RoomFree: 4, Members: []string{"a", "b"}}}
	f.node.Functions = slices.Values([]*Function{&f.shop})
	f.restart(at)
	return f
}

func (f *fake) restart(at int64) {
	f.Recorder, f.at = Open(f.dir), at
	f.shop = Function{Name: "shop", Deadline: 250 * ms}
	f.shop.FunctionReading = rehearsal.FunctionReading{Quota: 10, Rights: 5, Ready: 1, RunTime: 20 * ms}
}

// pass has so many requests in each of some seconds, and so many of them with an outcome.
func (f *fake) pass(seconds, requests int64, outcome score.Outcome, lost int64) {
	for range seconds {
		f.shop.Real[score.Good] += requests - lost
		f.shop.Real[outcome] += lost
		f.shop.Entered, f.shop.Answered, f.shop.Dropped = f.shop.Entered+uint64(requests), f.shop.Answered+uint64(requests-lost), f.shop.Dropped+uint64(lost)
		f.shop.Time += time.Duration(requests) * f.shop.RunTime
		f.at++
		if err := f.Record(time.Unix(f.at, 0), f.node); err != nil {
			f.Fatal(err)
		}
	}
}

func (f *fake) calm(seconds, requests int64) { f.pass(seconds, requests, score.Good, 0) }

func report(t testing.TB, from, to int64, fleet ...*fake) *Report {
	shop := Subject{Name: "shop", Stream: StreamOf("shop", 0), Hosts: []string{"db:5432"}}
	q := Inquiry{Subjects: []Subject{shop}, From: from, To: to, Members: len(fleet), Deployed: time.Unix(start, 0)}
	for _, f := range fleet {
		q.Parts = append(q.Parts, Part{Node: f.name, Machine: f.name, Summary: f.Summarize(t.Context(), q.Query())})
	}
	seconds := q.Seconds()
	for i, f := range fleet {
		q.Parts[i].Records = f.Recall([]string{shop.Stream}, seconds)
	}
	return q.Report()
}

func wantCauses(t *testing.T, r *Report, want map[rehearsal.Cause]int64) {
	t.Helper()
	var sum int64
	for _, lost := range want {
		sum += lost
	}
	if !maps.Equal(r.Causes, want) || r.Lost != sum || r.Offered != r.Good+r.Lost {
		t.Errorf("want %v:\n%s", want, r.Text())
	}
}

func TestASaleIsDiagnosedADayLaterAndAfterARestart(t *testing.T) {
	a, b := newFake(t, "a", start), newFake(t, "b", start)
	a.calm(60, 10)
	a.shop.Starting = 4
	a.pass(2, 500, score.Refused, 300)
	a.shop.Starting, a.shop.Ready = 0, 5
	a.pass(5, 1000, score.Refused, 200)
	a.calm(10, 10)
	b.calm(62, 0)
	b.shop.Ready = 5 // no buyer enters here, but its instances count
	b.calm(15, 0)
	for _, f := range []*fake{a, b} {
		if err := f.End(time.Unix(f.at, 0), f.node); err != nil {
			t.Fatal(err)
		}
		f.restart(f.at + 5)
		f.calm(day, 0)
	}

	r := report(t, start, a.at, a, b)
	wantCauses(t, r, map[rehearsal.Cause]int64{rehearsal.Starts: 600, rehearsal.Quota: 1000})
	if r.Offered != 6700 || !r.Complete || r.RanOut != rehearsal.Starts || r.Findings[1].From.Unix() != start+62 ||
		!strings.Contains(r.Findings[1].Evidence, "answered 800 of 1000 requests a second with 10 instances") {
		t.Error(r.Text())
	}
	wantCauses(t, report(t, start+64, start+66, a, b), map[rehearsal.Cause]int64{rehearsal.Quota: 400})
	wantCauses(t, report(t, a.at-3600, a.at, a, b), nil)
}

func TestAHostThatSlowsIsKnownByTheCalmBefore(t *testing.T) {
	a := newFake(t, "a", start)
	a.calm(3590, 20)
	a.shop.RunTime, a.shop.Ready = 200*ms, 10
	a.pass(20, 100, score.Refused, 50) // across the hour
	wantCauses(t, report(t, start, a.at, a), map[rehearsal.Cause]int64{rehearsal.Host: 1000})
	a.pass(600, 100, score.Refused, 50)
	wantCauses(t, report(t, a.at-1, a.at, a), map[rehearsal.Cause]int64{rehearsal.Host: 50}) // as for one request
}

func TestLongLossesAreCountedExactly(t *testing.T) {
	a := newFake(t, "a", start)
	a.node.RoomFree = 0
	a.pass(6000, 100, score.Refused, 10)
	a.shop.Errors = map[string]int64{"status 500": 4000}
	a.pass(4000, 100, score.Wrong, 1)
	r := report(t, start, a.at, a)
	if r.Lost != 64000 || r.Causes[rehearsal.Room] != 60000 || r.Causes[rehearsal.Errors] != 4000 ||
		len(r.Notes) != 1 || !strings.Contains(r.Text(), "status 500 (4,000)") || strings.Contains(r.Text(), "--accept") {
		t.Error(r.Text())
	}
}

func TestItSaysWhatItLacks(t *testing.T) {
	a, b := newFake(t, "a", start), newFake(t, "b", start)
	a.node.Members = []string{"a", "b", "gone", "wiped"}
	a.calm(100, 1)
	a.node.Members = []string{"a", "b", "new", "wiped"}
	a.calm(100, 1)
	b.calm(50, 1)
	b.restart(start + 53) // killed
	b.calm(147, 1)
	joined, wiped := newFake(t, "new", start+101), newFake(t, "wiped", start+150)
	joined.calm(99, 1)
	wiped.calm(50, 1)
	lacks := func(from int64) (all []string) {
		for _, m := range report(t, from, start+200, a, b, joined, wiped).Missing {
			all = append(all, fmt.Sprint(m.Node, " ", m.Reason, " ", m.To.Unix()-start))
		}
		return all
	}
	if got := lacks(start - day); !slices.Equal(got, []string{"b down 54", "gone left 101", "wiped no_record 151"}) {
		t.Errorf("it lacks %q", got)
	}
	if got := lacks(start + 160); got != nil {
		t.Errorf("since then it lacks %q", got)
	}
}

func TestItSaysThatANodeWasPausedForAFewSeconds(t *testing.T) {
	for _, requests := range []int64{0, 5} {
		a := newFake(t, "a", start)
		a.calm(24, requests)
		a.at += 5
		a.calm(30, requests)
		want := []Missing{{Node: "a", Reason: "down", From: timeOf(start + 24), To: timeOf(start + 30)}}
		if r := report(t, start, a.at, a); r.Complete || !slices.Equal(r.Missing, want) {
			t.Error(r.Text())
		}
		if r := report(t, start, start+23, a); !r.Complete {
			t.Error(r.Text())
		}
	}
}

func TestADormantFunctionLeavesNoRecordAndItsNodesRoomCounts(t *testing.T) {
	a, b := newFake(t, "a", start), newFake(t, "b", start)
	b.shop.Ready = 9
	b.calm(10, 0)
	b.restart(b.at) // killed, with its instances
	b.shop.Ready = 0
	b.calm(7200, 0)
	if files, _ := filepath.Glob(b.dir + "/*/*shop*"); len(files) != 1 {
		t.Errorf("it has written %q", files)
	}
	a.node.RoomFree = 0
	a.calm(20, 5)
	a.pass(1, 100, score.Refused, 50)
	if r := report(t, start, a.at, a, b); r.RanOut != rehearsal.Unknown { // neither the quota nor the room
		t.Error(r.Text())
	}
}

func TestCountsWaitForADiskThatFails(t *testing.T) {
	a := newFake(t, "a", start)
	a.dir += "/record"
	if err := os.WriteFile(a.dir, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	a.restart(start)
	a.shop.Real[score.Failed] = 7
	a.at++
	if a.Record(time.Unix(a.at, 0), a.node) == nil {
		t.Fatal("it wrote into a file as into a folder")
	}
	if r := report(t, start, a.at, a); r.Complete || r.Missing[0].Reason != "disk" {
		t.Error(r.Text())
	}
	os.Remove(a.dir)
	a.calm(1, 3)
	if r := report(t, start, a.at, a); r.Offered != 10 || r.Failed != 7 {
		t.Error(r.Text())
	}
}

func FuzzRecord(f *testing.F) {
	f.Add((&sample{at: start, state: state{failure: "exit 3"}}).encode())
	f.Fuzz(func(t *testing.T, record []byte) {
		var first, second sample
		if first.decoder()(record) == nil && (second.decoder()(first.encode()) != nil || first.state != second.state || first.Real != second.Real) {
			t.Errorf("%x was read as %+v, and then as %+v", record, first, second)
		}
	})
}

// BenchmarkReport has a day with losses in every second. Its nodes all read one record, one after another.
func BenchmarkReport(b *testing.B) {
	a := newFake(b, "a", start)
	a.pass(day, 5000, score.Refused, 50)
	for _, c := range []struct{ nodes, seconds int64 }{{1, day}, {800, 600}} {
		b.Run(fmt.Sprint(c.nodes, " nodes ", c.seconds, " s"), func(b *testing.B) {
			for b.Loop() {
				report(b, a.at-c.seconds, a.at, slices.Repeat([]*fake{a}, int(c.nodes))...)
			}
		})
	}
}
