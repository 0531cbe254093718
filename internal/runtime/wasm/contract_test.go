package wasm_test

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
)

// A visit sends a new instance its requests and stops it. It gives the last answer, or with
// count the calls to that path that the host received, and then any buyers and any work that was cut off.
type visit struct {
	uris  []string
	count string
}

func ask(uris ...string) visit { return visit{uris: uris} }

func (v visit) counting(path string) visit { return visit{v.uris, path} }

func (v visit) pay(t *testing.T, u *upstream, instance runtime.Instance) string {
	var outcome string
	for _, uri := range v.uris {
		outcome = get(t, instance, uri)
	}
	cutOff, calls := stop(t, instance), u.take()
	if v.count != "" {
		outcome = fmt.Sprint(strings.Count(strings.Join(calls, " "), v.count), " x ", v.count)
	}
	return strings.Join(strings.Fields(fmt.Sprintln(outcome, strings.Join(buyersIn(calls), ","), cutOff)), " ")
}

const anyOther, bothKeys = "any other", "warmup_hosts background_hosts"

// The deploy was a day ago. Since then the price has gone from 100 to 200, and a job has become due.
// journal/decisions/clone-contract-go.md has this table in words.
var contract = []struct {
	issue, program string
	visit          visit
	replica        string // what a normal server gives, and so must a replica, and a clone that follows the recipe
	clone          string // what a clone gives that does not, if that differs
	refusal        string // what `clone: true` alone is told to add
}{
	{"J60", "", ask("/basket?buyer=ann", "/hoard?kb=100000", "/in-basket"), "1", "", ""},
	{"J60", "", ask("/count?with=nothing", "/garbage?kb=300000", "/count?with=nothing"), "2", "", ""},
	{"J61", "cache", ask("/quote?reload=1&think=1&pay=1"), "200 200", "100 100", "warmup_hosts"},
	{"J61", "cache", ask("/quote?reload=later"), "200", "100", "warmup_hosts"},
	{"J61", "cache", ask("/quote?reserve=1&reload=1"), "200", "100", "warmup_hosts"},
	{"J61", "cache", ask("/quote?reload=1&pay=later"), "200 200", "100 100", "warmup_hosts"},
	{"J61", "cache of a token", ask("/quote?reload=1"), "200", "100", "warmup_hosts"},
	{"J61", "cache beside a token", ask("/quote?reload=1"), "200", "100", "warmup_hosts"},
	{"J350", "cache", ask("/quote?reload=1"), "200", "100", "warmup_hosts"},
	{"J62", "job after a search", ask().counting("/job"), "0 x /job", "1 x /job", bothKeys},
	{"J62", "job that tries again beside other work", ask("/order").counting("/job"), "1 x /job", "2 x /job", bothKeys},
	{"J660", "job that exits on an error", ask().counting("/job"), "0 x /job", "1 x /job", bothKeys},
	{"J710", "reload that reports before it stores", ask("/poster"), "200", "", bothKeys},
	{"J112", "large seed after a registration", ask("/seat"), firstSeat, anyOther, "warmup_hosts"},
	{"J381", "basket after a tick", ask("/basket?buyer=ann").counting("buyers"), "0 x buyers", "", ""},
	{"J191", "sleep for the seconds that a host gave", ask().counting("/open"), "0 x /open", "", "background_hosts"},
	{"J382", "report in opening hours", ask().counting("/job"), "0 x /job", "", "background_hosts"},
	{"J382", "slow heartbeat and a report of each two hundred", ask().counting("/job"), "0 x /job", "", "background_hosts"},
	{"J111", "", ask("/janitor", "/in-basket"), "0", "", ""},
	{"J320", "worker that adds up through a helper", ask("/order", "/order", "/in-basket"), "0", "", ""},
	{"J603", "", ask("/forget-later?ms=600000", "/in-basket"), "0", "", ""},
}

var firstSeat = fmt.Sprint(rand.NewPCG(uint64(crc32.ChecksumIEEE([]byte("the encore"))), 1).Uint64())

func TestProgramsOfTheKnownIssuesAsReplicasAndClones(t *testing.T) {
	for _, c := range contract {
		t.Run(c.issue+" "+c.program, func(t *testing.T) {
			t.Parallel()
			outcome := func(adjust func(*manifest.Function)) string {
				u := newUpstream(t)
				fn, module := u.function(t, c.program)
				fn.Grace, fn.MemoryLimitBytes = 5*time.Second, 1<<30
				adjust(&fn)
				s := deployed(t, fn, module, 25*time.Hour)
				u.later.Store(true)
				u.take()
				return c.visit.pay(t, u, s.start(t))
			}
			if got := outcome(asReplicas); got != c.replica {
				t.Errorf("a replica gave %q, want %q", got, c.replica)
			}
			want := cmp.Or(c.clone, c.replica)
			if got := outcome(func(*manifest.Function) {}); want != anyOther && got != want || want == anyOther && got == c.replica {
				t.Errorf("a clone gave %q, want %q", got, want)
			}
			if c.clone != "" {
				if got := outcome(func(fn *manifest.Function) { fn.Env["RECIPE"] = "1" }); got != c.replica {
					t.Errorf("a clone that follows the recipe gave %q, want %q", got, c.replica)
				}
			}
			if got := keysToAdd(t, c.program); got != c.refusal {
				t.Errorf("`clone: true` alone is told to add %q, want %q", got, c.refusal)
			}
		})
	}
}

// keysToAdd deploys a program with no host declared for its clones.
func keysToAdd(t *testing.T, program string) string {
	fn, module := newUpstream(t).function(t, program)
	fn.Grace, fn.Clone.WarmupHosts, fn.BackgroundHosts = time.Second, nil, nil
	_, warm, err := wasmtest.Runtime().Warm(t.Context(), fn, module, nil)
	if err == nil {
		warm.Close()
		return ""
	}
	var keys []string
	for _, key := range []string{"warmup_hosts", "background_hosts"} {
		if strings.Contains(err.Error(), fmt.Sprintf("%s: [%q]", key, fn.AllowHosts[0])) {
			keys = append(keys, key)
		}
	}
	return cmp.Or(strings.Join(keys, " "), err.Error())
}
