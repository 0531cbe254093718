package purchase

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/telemetry/score"
)

func TestOrderAgreesWithCountingEveryPair(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		turns := make([][2]int32, random.IntN(60))
		for i := range turns {
			came := 250 * random.Int32N(20)
			if turns[i] = [2]int32{came, came + 250*random.Int32N(12)}; random.IntN(8) == 0 {
				turns[i][1] = never
			}
		}
		slices.SortFunc(turns, func(a, b [2]int32) int { return cmp.Compare(a[0], b[0]) })
		for _, within := range []int64{2000, never} {
			var pairs, overtaken float64
			for _, a := range turns {
				for _, b := range turns {
					if gap := int64(b[0] - a[0]); gap > 1000 && gap <= within && min(a[1], b[1]) != never {
						if pairs++; a[1] > b[1] {
							overtaken++
						}
					}
				}
			}
			if got, want := inOrderPct(turns, within), 100-100*score.Ratio(overtaken, pairs); math.Abs(got-want) > 1e-9 {
				t.Fatalf("%v within %d: got %v, want %v", turns, within, got, want)
			}
		}
	}
}

func TestBuyerWaitsBuysAndIsCounted(t *testing.T) {
	const s = time.Second
	habit := Habit{Steps: 2, Think: 3 * s}
	wait := Reply{Outcome: score.Refused, Waiting: true, RetryAfter: "7", SetCookie: []string{"room=place; Path=/", "other=1"}}
	served := Reply{Outcome: score.Good, Instance: "a", SetCookie: []string{"room=pass", "other=; Max-Age=0"}}
	elsewhere, refused, failed := Reply{Outcome: score.Good, Instance: "b"}, Reply{Outcome: score.Refused}, Reply{Outcome: score.Failed}
	for name, c := range map[string]struct {
		replies []Reply
		ends    time.Duration
		outcome score.Outcome
		counts  Counts
	}{
		"after a wait":   {[]Reply{wait, served, served}, 10 * s, score.Good, Counts{Buyers: 1, Waited: 1, Admitted: 1, Bought: 1}},
		"refused inside": {[]Reply{served, refused, served}, 4 * s, score.Refused, Counts{Buyers: 1, Admitted: 1, Bought: 1, RefusedOnceIn: 1}},
		"sent back":      {[]Reply{served, wait, served}, 10 * s, score.Refused, Counts{Buyers: 1, Waited: 1, Admitted: 1, Bought: 1, RefusedOnceIn: 1}},
		"a node dies":    {[]Reply{served, failed, elsewhere}, 4 * s, score.Failed, Counts{Buyers: 1, Admitted: 1, Bought: 1, FailedOnceIn: 1, Moved: 1}},
		"never gets in":  {[]Reply{wait, wait}, 7 * s, score.Refused, Counts{Buyers: 1, Waited: 1}},
	} {
		tally := NewTally(1, 10)
		b, now, next := tally.Arrive(0), time.Duration(0), time.Duration(0)
		for _, reply := range c.replies {
			now = next
			next, _ = b.Take(now, reply, habit, tally)
		}
		if tally.Leave(now, b, habit); now != c.ends || b.Outcome != c.outcome || tally.Counts != c.counts {
			t.Errorf("%s: ended at %v as %v, with %+v", name, now, b.Outcome, tally.Counts)
		}
		if name == "after a wait" && b.Cookie() != "room=pass" {
			t.Errorf("the cookies are %q", b.Cookie())
		}
	}
}

func TestCapacityCountsOnlyWhileAQueueStands(t *testing.T) {
	tally := NewTally(0, 1)
	for range 2 {
		tally.Merge(&Tally{Seconds: []Second{{Came: 100, Admitted: 10, Answers: 10}, {Admitted: 40, Answers: 40}, {Admitted: 50, Answers: 50}, {}}})
	}
	r := tally.Score(Habit{Steps: 1}, func(time.Duration) float64 { return 100 })
	if r.MostWaiting != 180 || r.CapacityUsedPct == nil || *r.CapacityUsedPct != 80 {
		t.Errorf("got %+v", r)
	}
}
