package scrape

import (
	"context"
	"errors"
	"fmt"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
)

func target(name string, page *string) *Target {
	return &Target{Function: "f", Instance: name, Revision: 2, Fetch: func(context.Context) ([]byte, error) { return []byte(*page), nil }}
}

// serve returns the node's page, less the labels that all series share. It must be well formed.
func serve(t *testing.T, targets ...*Target) string {
	t.Helper()
	h := &Handler{Site: "s", Node: "n", Targets: func() []*Target { return targets }, WentDown: func(*Target, error) {}}
	w, r := httptest.NewRecorder(), httptest.NewRequest("GET", Path, nil)
	r.Header.Set("X-Prometheus-Scrape-Timeout-Seconds", "3")
	h.ServeHTTP(w, r)
	parser := expfmt.NewTextParser(model.LegacyValidation)
	if _, err := parser.TextToMetricFamilies(strings.NewReader(w.Body.String())); err != nil {
		t.Fatalf("%v:\n%s", err, w.Body)
	}
	return strings.NewReplacer(`function="f",`, "", `,node="n",revision="2",site="s"`, "").Replace(w.Body.String())
}

func expect(t *testing.T, page string, lines ...string) {
	t.Helper()
	for _, line := range lines {
		if !strings.Contains("\n"+page, "\n"+line+"\n") {
			t.Errorf("no %s in:\n%s", line, page)
		}
	}
}

const sound = "# TYPE sales counter\nsales 3\n"

func TestABadPageIsDownAndSpoilsNoOther(t *testing.T) {
	var many strings.Builder
	for i := range maxSamples + 1 {
		fmt.Fprintf(&many, "a{n=\"%d\"} 1\n", i)
	}
	for _, bad := range []string{
		"sales 1\n<html>", "sales 1\nsales 2\n", `sales{a="1",a="2"} 1`, "sales{a=\"\xff\"} 1", `sales{__a="1"} 1`,
		`sales{node="a",exported_node="b"} 1`, `forktree_instance_up{instance="good"} 0`, `{"forktree.quota"} 1`, "up 0",
		many.String(), strings.Repeat("#\n", MaxBytes),
	} {
		page := serve(t, target("bad", &bad), target("good", new(sound)))
		expect(t, page, `forktree_instance_up{instance="bad"} 0`, `forktree_instance_up{instance="good"} 1`, `sales{instance="good"} 3`)
		if strings.Count(page, `"bad"`) != 1 {
			t.Errorf("%.50q left:\n%.500s", bad, page)
		}
	}
}

func FuzzNoPageSpoilsAnother(f *testing.F) {
	f.Add("# HELP sales Of \\n tickets\n# TYPE sales histogram\nsales_bucket{le=\"1\",a=\"b\"} 1\nsales_count{a=\"b\"} 1\n")
	f.Add("# TYPE a summary\na{quantile=\"0.5\"} NaN\n{\"a.b\",\"c.d\"=\"e\"} 1 17\n")
	f.Fuzz(func(t *testing.T, page string) {
		expect(t, serve(t, target("any", &page), target("good", new(sound))), `sales{instance="good"} 3`)
	})
}

func TestAnInstanceThatHangsLeavesTimeForTheAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hung, gone := target("hung", nil), target("gone", nil)
		hung.Fetch = func(ctx context.Context) ([]byte, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		gone.Fetch = func(context.Context) ([]byte, error) { return nil, errors.Join(ErrGone) }
		began := time.Now()
		page := serve(t, hung, gone, target("good", new(sound)))
		expect(t, page, `forktree_instance_up{instance="hung"} 0`, `sales{instance="good"} 3`)
		if time.Since(began) >= 3*time.Second || strings.Contains(page, "gone") {
			t.Errorf("after %v:\n%s", time.Since(began), page)
		}
	})
}

func TestLabelsInTheWayAreRenamedAndTimestampsDropped(t *testing.T) {
	page := serve(t, target("a", new(`sales{instance="b",job="forktree"} 1 1000`)))
	expect(t, page, `sales{exported_instance="b",exported_job="forktree",instance="a"} 1`)
}

func TestInstancesThatDisagreeOnATypeBothShow(t *testing.T) {
	page := serve(t, target("a", new(sound)), target("b", new("# TYPE sales summary\nsales_count 4\n")), target("c", new("sales_count 5")))
	expect(t, page, `sales{instance="a"} 3`, `sales_count{instance="b"} 4`, `sales_count{instance="c"} 5`)
}

func TestACloneCountsFromItsOwnStart(t *testing.T) {
	at := func(n int) string {
		return fmt.Sprintf(`# TYPE c counter
c %[1]d
# TYPE g gauge
g %[1]d
# TYPE h histogram
h_bucket{le="+Inf"} %[1]d
h_sum -%[1]d
h_count %[1]d
# TYPE s summary
s_sum %[1]d
s_count %[1]d
`, n)
	}
	page := at(103)
	clone, late := target("a", &page), target("late", &page)
	clone.Inherited([]byte(at(100)))
	late.Inherited(nil)
	expect(t, serve(t, clone, late, target("replica", &page)), `c{instance="a"} 3`, `g{instance="a"} 103`, `h_bucket{instance="a",le="+Inf"} 3`,
		`h_sum{instance="a"} -3`, `h_count{instance="a"} 3`, `s_count{instance="a"} 3`, `c{instance="replica"} 103`, `c{instance="late"} 0`)
	for _, n := range []int{7, 200} { // the program has reset them
		page = at(n)
		expect(t, serve(t, clone), fmt.Sprint(`c{instance="a"} `, n), fmt.Sprint(`h_count{instance="a"} `, n))
	}
}

func TestSumThatAPageLacksIsNotMadeUp(t *testing.T) {
	const page = "# TYPE wait summary\nwait_count 5\n# TYPE size histogram\nsize_bucket{le=\"+Inf\"} 5\nsize_count 5\n"
	clone := target("clone", new(page))
	clone.Inherited([]byte(strings.ReplaceAll(page, "5", "2")))
	got := serve(t, target("replica", new(page)), clone, target("whole", new(page+"size_sum 7\n")))
	expect(t, got, `wait_count{instance="replica"} 5`, `size_count{instance="clone"} 3`, `size_sum{instance="whole"} 7`)
	if strings.Count(got, "_sum") != 1 {
		t.Errorf("the page has sums that no instance gave:\n%s", got)
	}
}
