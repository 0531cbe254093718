package publish

import (
	"context"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/manifest"
)

func TestSetSucceedsOnlyIfItsQuotaHolds(t *testing.T) {
	for name, c := range map[string]struct {
		later, burnt int    // after the quota has been set from 12 to 3
		want         string // in the error; empty for none
	}{
		"holds":            {3, 9, ""},
		"rights are held":  {3, 5, "still hold 7 rights against the new quota of 3"},
		"lowered further":  {2, 10, ""},
		"raised meanwhile": {7, 5, "raised the quota to 7"},
		"raised past 12":   {20, 0, "raised the quota to 20"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newFleet(t, "a1", "b1")["a1"]
			m.commit(t, 12, catalog.Rollout{})
			set := func(quota int) catalog.Function {
				f, err := m.Adjust(t.Context(), catalog.Command{}, "shop", catalog.Adjustment{Values: manifest.Settings{"quota": quota}})
				must(t, err)
				return f
			}
			lowered := set(3)
			set(c.later)
			if c.burnt > 0 {
				m.burn(t, c.burnt)
			}
			ctx, giveUp := context.WithCancel(t.Context())
			giveUp() // the view already shows all that will happen
			_, err := m.AwaitQuotaOf(ctx, lowered, 3, nil)
			if (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
				t.Errorf("err = %v; want %q", err, c.want)
			}
		})
	}
}
