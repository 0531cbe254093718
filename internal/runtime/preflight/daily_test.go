package preflight

import (
	"testing"

	"github.com/forktree/forktree/internal/manifest"
)

// dayOf has a heartbeat in each round, and a further call in some.
func dayOf(s *CallSet, further map[int]string) {
	for round := range 100 {
		s.Add(Call{To: "till", Bytes: []byte("POST /alive")})
		if text := further[round]; text != "" {
			s.Add(Call{To: "till", Bytes: []byte(text)})
		}
		s.NextRound()
	}
}

func TestWriteBesideAHeartbeatIsAJobOnlyInTheSameMinuteOfTwoTrials(t *testing.T) {
	for name, c := range map[string]struct {
		first, second map[int]string
		isJob         bool
	}{
		"same minute":         {map[int]string{9: "POST /settle"}, map[int]string{9: "POST /settle"}, true},
		"a minute has passed": {map[int]string{9: "POST /settle"}, map[int]string{8: "POST /settle"}, true},
		"by chance":           {map[int]string{9: "POST /trace"}, map[int]string{40: "POST /trace"}, false},
		"changing ids":        {map[int]string{9: "POST /a", 20: "POST /b"}, map[int]string{9: "POST /a", 20: "POST /b"}, false},
		"a new day's name":    {map[int]string{99: "POST /tuesday"}, map[int]string{99: "POST /tuesday"}, false},
	} {
		var earlier CallSet
		days := Days{Rounds: 1000}
		dayOf(&earlier, c.first)
		dayOf(&days.Years, c.second)
		dayOf(&days.Hours, nil)
		days.Years.ConfirmLoneWrites(earlier.LoneWrites(), 0)
		if jobs := days.Jobs(manifest.Function{}); len(jobs) > 0 != c.isJob {
			t.Errorf("%s: the jobs are %v", name, jobs)
		}
	}
}
