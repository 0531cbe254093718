package backoffice

import (
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/lab/load"
	"github.com/forktree/forktree/internal/lab/report"
	"github.com/forktree/forktree/internal/lab/scenario"
)

func TestProviderEntersWhatItCharges(t *testing.T) {
	s := &scenario.Scenario{Functions: []scenario.Function{{Name: "shop", Payment: time.Millisecond}, {Name: "free"}}}
	o := New(s, nil, "127.0.0.1:0")
	if err := o.Open(t.Context()); err != nil {
		t.Fatal(err)
	}
	defer o.Close()
	for _, c := range []struct{ function, body, want string }{
		{"shop", `{"order":"a","buyer":"1","cents":5}`, `{"approved":true}`},
		{"shop", `{"order":"b","buyer":"2","cents":5}`, `{"approved":true}`},
		{"shop", `{"order":"b","buyer":"2","cents":5}`, `{"approved":true}`},
		{"shop", `{"order":"c","buyer":"3","cents":5,"dry_run":true}`, `{"approved":true}`},
		{"shop", `{"order":"d","buyer":"4"`, ""},
		{"free", `{"order":"e","buyer":"5","cents":5}`, ""},
	} {
		response, err := http.Post("http://"+o.host+"/charges/"+c.function, "application/json", strings.NewReader(c.body))
		if err != nil {
			t.Fatal(err)
		}
		answer, err := io.ReadAll(response.Body)
		response.Body.Close()
		if err != nil || string(answer) != c.want || (response.StatusCode == http.StatusOK) != (c.want != "") {
			t.Errorf("%s got %s with %q, %v", c.body, response.Status, answer, err)
		}
	}
	for buyer, order := range map[uint64]string{1: "a", 2: "b", 3: "c"} {
		o.Attempt(load.Record{Function: "shop", Buyer: buyer, OrderID: order, Verdict: load.Correct})
	}
	o.Attempt(load.Record{Function: "free", Buyer: 6, OrderID: "f", Verdict: load.Correct})
	var seen report.Observations
	err := o.Audit(t.Context(), &seen)
	want := []string{"one_response: 1 buyers had their charge doubled", "one_response: 1 confirmed charges were lost"}
	if err != nil || !slices.Equal(seen.Violations, want) || seen.Promises.Broken() != 2 {
		t.Errorf("the audit found %q, %v", seen.Violations, err)
	}
}

func TestProviderLocksOutSoManyInstancesAndChargesThemNothing(t *testing.T) {
	o := New(&scenario.Scenario{Functions: []scenario.Function{{Name: "shop", Payment: time.Millisecond}}}, nil, "")
	o.Trouble(scenario.Event{Do: scenario.FailInstances, Function: "shop", Count: 2, For: time.Hour})
	o.Trouble(scenario.Event{Do: scenario.SlowHost, Function: "shop", Delay: time.Second, For: time.Hour})
	for i, order := range []string{"a", "b", "c"} {
		delay, fails := o.charge("shop", charge{Order: order, Buyer: strconv.Itoa(i + 1)})
		if locked := i < 2; fails > 0 != locked || !locked && delay != time.Second {
			t.Errorf("charge %s takes %v longer, and its instance fails for %v", order, delay, fails)
		}
	}
	if accounts := o.TakeLedger().Accounts; len(accounts) != 1 {
		t.Errorf("the charges are %v", accounts)
	}
}
