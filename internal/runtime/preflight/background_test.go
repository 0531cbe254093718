package preflight

import (
	"fmt"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/manifest"
)

func TestBackgroundCallsNeedListing(t *testing.T) {
	for _, c := range []struct {
		listed []string
		calls  []Call
		want   string
		add    string // the list that the refusal gives
	}{
		{nil, nil, "passed", ""},
		{[]string{"prices.example"}, []Call{{To: "prices.example:443"}, {To: "prices.example:80"}}, "passed", ""},
		{[]string{"*.example"}, []Call{{To: "prices.example:443"}}, "passed", ""},
		{[]string{"ORDERS"}, []Call{{To: "ORDERS", Database: true}}, "passed", ""},
		{nil, []Call{{To: "ORDERS", Database: true, Idle: true}, {To: "cache:6379", Idle: true}}, "warned", ""},
		{nil, []Call{{To: "ORDERS", Database: true, Idle: true}, {To: "ORDERS", Database: true}}, "refused", "[ORDERS]"},
		{nil, []Call{{To: "pay.example:443"}, {To: "pay.example:443"}, {To: "[::1]:8080"}}, "refused", "[pay.example [::1]:8080]"},
		{[]string{"*.example"}, []Call{{To: "pay.example:8443"}}, "refused", "[*.example pay.example:8443]"},
	} {
		fn := manifest.NewCloned("shop")
		fn.BackgroundHosts = c.listed
		v := judgeBackground(fn, c.calls)
		if v.outcome() != c.want {
			t.Errorf("%v: %s, want %s", c.calls, v.outcome(), c.want)
		}
		if v.refusal == nil {
			continue
		}
		fn = withLine(t, v.refusal.Error(), "background_hosts")
		if fmt.Sprint(fn.BackgroundHosts) != c.add || judgeBackground(fn, c.calls).outcome() != "passed" {
			t.Errorf("%v: told to list %q", c.calls, fn.BackgroundHosts)
		}
	}
}

func TestAFloodOfCallsHidesNoHost(t *testing.T) {
	var calls recorder
	for range 2 * maxCalls {
		calls.observe(Call{To: "prices.example:443", Bytes: make([]byte, 64<<10)})
	}
	calls.observe(Call{To: "pay.example:443", Bytes: make([]byte, 64<<10)})
	kept := calls.take()
	if refusal := fmt.Sprint(judgeBackground(manifest.NewCloned("shop"), kept).refusal); len(kept) > 100 || !strings.Contains(refusal, "pay.example") {
		t.Errorf("kept %d calls: %s", len(kept), refusal)
	}
}
