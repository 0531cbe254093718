package gateway

import (
	"net/http"
	"testing"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/plan/route"
	"github.com/forktree/forktree/internal/serve/dispatch"
)

const ownInstance = "entry-0123456789ab"

// bondRound returns all that bonds add to a returning buyer's request, with a hop.
func bondRound(affinity string) (f *Function, round func() *route.Bond) {
	spec := manifest.New("shop")
	spec.Affinity = affinity
	f = withRevisions(Revision{Number: 7, Snapshot: "a", InUse: true, Percent: 100})
	f.gateway = &Gateway{node: "entry"}
	f.spec.Store(&spec)
	header := http.Header{"Accept": {"*/*"}, "User-Agent": {"a browser"}, "Cookie": {"a=b", "theme=dark; forktree-bond-shop=7." + ownInstance}}
	x, head := &Exchange{encoded: abi.AppendRequest(nil, "GET", "/", "shop", header, nil)}, &abi.Response{}
	return f, func() *route.Bond {
		f.bind(x, head, dispatch.Answer{Instance: ownInstance, Snapshot: "a"})
		if f.bondIn(handOver{origin: route.SameSite, request: x.encoded}) != nil || len(x.cookies) > 0 {
			return &route.Bond{Instance: "made up"}
		}
		return f.bondOf(x, &spec)
	}
}

func TestOnlyAFunctionWithAffinityPaysForIt(t *testing.T) {
	if _, round := bondRound(""); round() != nil || testing.AllocsPerRun(10, func() { round() }) > 0 {
		t.Error("a function without affinity has a bond, or allocates for one")
	}
	if _, round := bondRound(manifest.AffinityCookie); *round() != (route.Bond{Instance: ownInstance, Node: "entry", Affine: true}) {
		t.Errorf("with affinity the bond is %+v", round())
	}
}

// A node of the last release passes the field on unread, and could not read the refusal.
func TestBondHoldsForOneHopOnly(t *testing.T) {
	f, _ := bondRound(manifest.AffinityCookie)
	request := abi.AppendRequest(nil, "POST", "/", "shop", http.Header{"A": {"b"}}, []byte("body"))
	front, rest := handOver{origin: route.OtherSite, function: "shop"}.withBond(request, &route.Bond{Instance: ownInstance, Revision: 7})
	call, _ := parseHandOver(append(front, rest...))
	if b := f.bondIn(call); b == nil || b.Instance != ownInstance || b.Snapshots[0] != "a" {
		t.Errorf("the bond arrives as %+v", b)
	}
	if r, err := abi.ParseRequest(call.request); err != nil || string(r.Body) != "body" || len(r.Header) != 2 {
		t.Errorf("the request arrives as %+v, %v", r, err)
	}
	if call.origin = route.SameSite; f.bondIn(call) != nil {
		t.Error("it holds for a second hop")
	}
}

func TestBondStaysOverdueAcrossAHop(t *testing.T) {
	f, _ := bondRound(manifest.AffinityCookie)
	bond := &route.Bond{Instance: ownInstance, Revision: 7}
	front, rest := handOver{origin: route.SameSite, function: "shop"}.withBond(abi.AppendRequest(nil, "GET", "/", "shop", nil, nil), bond.AsOverdue())
	call, _ := parseHandOver(append(front, rest...))
	if b := f.bondIn(call); b == nil || !b.Overdue || b.Instance != "" || b.Snapshots[0] != "a" {
		t.Errorf("the bond arrives as %+v", b)
	}
}

func BenchmarkBond(b *testing.B) {
	for _, affinity := range []string{manifest.AffinityNone, manifest.AffinityCookie} {
		b.Run(affinity, func(b *testing.B) {
			b.ReportAllocs()
			for _, round := bondRound(affinity); b.Loop(); {
				round()
			}
		})
	}
}
