package gateway

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/plan/fair"
	"github.com/forktree/forktree/internal/plan/pool"
	"github.com/forktree/forktree/internal/plan/route"
	"github.com/forktree/forktree/internal/serve/dispatch"
	"github.com/forktree/forktree/internal/sys/poll"
)

// A cookie says which revision and instance have served a buyer, as in 7.s0-n1-0123456789ab. It is not signed, since it
// can only name what any client reaches by asking again. So it also outlasts a new join token.

const (
	bondCookie = "forktree-bond-" // and the function's name, since several may share a host
	// dialStep is how often a request looks whether the connection to its buyer's node is there.
	dialStep = time.Millisecond
)

// One of bondHeaders comes first in a request that is handed over with a bond. A node that does not know them serves it as any other.
// If that node hands it on, the name no longer fits the hop, and so it gets no refusal that it could not read.
var bondHeaders = [...]string{route.OtherSite: "Forktree-Far-Bond", route.SameSite: "Forktree-Bond"}

// elsewhere is route.Elsewhere. A client never hears of it.
var elsewhere = &problem{overloaded.code, overloaded.status, false, overloaded.detail}

// Members tell a gateway of nodes that its tables need not list. With the zero value a buyer is bound only on this node.
type Members struct {
	Locate      func(node string) (remote, listed bool)
	Unreachable func(node string) bool // see mesh.Mesh
}

// binds reports whether the request's answer is to tie its buyer.
func (f *Function) binds(x *Exchange, spec *manifest.Function) bool {
	return spec.Affinity == manifest.AffinityCookie || x.call == nil && f.revisions.Load().split
}

// cookieOf returns the values in the request's cookie, or none.
func (x *Exchange) cookieOf(function string) (revision int64, instance string) {
	name := []byte(bondCookie + function + "=")
	for line := range abi.RequestFields(x.encoded, []byte("Cookie")) {
		for pair := range bytes.SplitSeq(line, []byte(";")) {
			if value, found := bytes.CutPrefix(bytes.TrimSpace(pair), name); found {
				return parseBond(value)
			}
		}
	}
	return 0, ""
}

func parseBond(value []byte) (revision int64, instance string) {
	number, name, _ := bytes.Cut(value, []byte("."))
	revision, _ = strconv.ParseInt(string(number), 10, 64) // what is no number names no revision
	return revision, string(name)
}

func formatBond(revision int64, instance string) string {
	return strconv.FormatInt(revision, 10) + "." + instance
}

// bondOf returns nil unless the function has affinity or a split.
func (f *Function) bondOf(x *Exchange, spec *manifest.Function) *route.Bond {
	if !f.binds(x, spec) {
		return nil
	}
	g, known := f.gateway, f.revisions.Load()
	revision, instance := x.cookieOf(spec.Name)
	b := &route.Bond{Affine: spec.Affinity == manifest.AffinityCookie}
	node := dispatch.NodeOf(instance)
	listed := node == g.node
	if locate := g.options.Members.Locate; !listed && node != "" && locate != nil {
		b.Remote, listed = locate(node)
	}
	if listed {
		if b.Node = node; b.Affine {
			b.Instance = instance
		}
	}
	if r := known.sideOf(revision, x.encoded); r != nil {
		b.Revision, b.Snapshots = r.Number, [2]string{r.Snapshot, r.former}
	} else if !b.Affine {
		return nil
	}
	return b
}

// sideOf returns the side of a split that a request is tied to, if any. A script or a style sheet with no cookie is
// for a page from before the split, or from a cache, which is most likely of the larger side, or else of the older.
func (r *revisions) sideOf(number int64, request []byte) *revision {
	if !r.split {
		return nil
	}
	if r.hasShare(number) {
		return r.numbered(number)
	}
	if kind := string(abi.RequestField(request, []byte("Sec-Fetch-Dest"))); kind != "script" && kind != "style" {
		return nil
	}
	return new(slices.MaxFunc(r.all, func(a, b revision) int { return cmp.Or(a.Percent-b.Percent, cmp.Compare(b.Number, a.Number)) }))
}

func (r *revisions) hasShare(number int64) bool {
	named := r.numbered(number)
	return named != nil && named.Percent > 0
}

func (r *revisions) numbered(number int64) *revision {
	if at := slices.IndexFunc(r.all, func(r revision) bool { return r.Number == number }); at >= 0 {
		return &r.all[at]
	}
	return nil
}

// numberOf prefers a revision that has traffic, since two may have one snapshot. It is 0 if this node has yet to hear of it.
func (r *revisions) numberOf(snapshot string) (number int64) {
	for _, r := range r.all {
		if (r.Snapshot == snapshot || r.former == snapshot) && (number == 0 || r.Percent > 0) {
			number = r.Number
		}
	}
	return number
}

// overdueMark stands for the instance of a bond that is overdue, which has none.
const overdueMark = "!"

// withBond returns the call with its request, in two parts.
func (h handOver) withBond(request []byte, b *route.Bond) (front, rest []byte) {
	if b == nil {
		return h.appendHeader(nil), request
	}
	instance := b.Instance
	if b.Overdue {
		instance = overdueMark
	}
	return abi.PrependField(h.appendHeader(nil), request, bondHeaders[h.origin], formatBond(b.Revision, instance))
}

// bondIn undoes withBond.
func (f *Function) bondIn(call handOver) *route.Bond {
	value := abi.FirstField(call.request, bondHeaders[call.origin])
	if value == nil {
		return nil
	}
	b := &route.Bond{Affine: f.spec.Load().Affinity == manifest.AffinityCookie}
	if b.Revision, b.Instance = parseBond(value); b.Instance == overdueMark {
		b = b.AsOverdue()
	}
	if r := f.revisions.Load().numbered(b.Revision); r != nil {
		b.Snapshots = [2]string{r.Snapshot, r.former}
	}
	return b
}

// chooseWithin is choose for a request with a bond. Where that cannot be kept, the verdict is Queue, and the pool says so.
func (f *Function) chooseWithin(ctx context.Context, client fair.Client, attempts *route.Attempts, due time.Time) (_ route.Choice, admitted bool) {
	g, bond := f.gateway, attempts.Bond
	here := f.pool.ProspectWithin(ctx, client, bond)
	patience := route.Patience(time.Until(due), here.Service)
	named := bond.Names()
	away := named != "" && named != g.node
	if away && g.reaches(ctx, named, patience) {
		f.mu.Lock()
		defer f.mu.Unlock()
		return f.router.Toward(g.now(), attempts, here.Service), true
	}
	switch {
	case bond.Instance != "":
		return route.Choice{Verdict: route.Queue, StartBy: patience}, here.Admitted || here.Lacks
	case here.Immediate(), bond.Overdue && here.Admitted && here.Wait < pool.Never: // which passes the queue
		return route.AtOnce(here, time.Until(due)), true
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	choice := f.router.Place(g.now(), attempts, here, time.Until(due))
	if here.Lacks && choice.Verdict != route.Forward {
		choice.Verdict = route.Queue
	}
	return choice, here.Admitted || here.Lacks
}

// reaches waits for a connection with a node that this one may have had no use for.
func (g *Gateway) reaches(ctx context.Context, node string, patience time.Duration) bool {
	for began := time.Now(); !g.peers.Usable(node); {
		g.peers.Connect(node)
		if g.options.Members.Unreachable(node) || time.Since(began) > patience || ctx.Err() != nil {
			return false
		}
		poll.Sleep(ctx, dialStep)
	}
	return true
}

// bind adds to an answer's head what ties its buyer to whoever gave it.
func (f *Function) bind(x *Exchange, head *abi.Response, answer dispatch.Answer) {
	spec, known := f.spec.Load(), f.revisions.Load()
	if !f.binds(x, spec) || slices.ContainsFunc(head.Header, isImmutable) { // which is the same for all, and worth a cache's keeping
		return
	}
	if known.split {
		head.Header = append(head.Header, abi.Field{Name: "Vary", Value: "Cookie"})
	}
	revision, instance := x.cookieOf(spec.Name)
	served := known.numberOf(answer.Snapshot)
	if served == revision && (instance == answer.Instance || spec.Affinity != manifest.AffinityCookie) {
		return
	}
	scope := cookieScope{https: string(abi.RequestField(x.encoded, []byte(forwardedProto))) == "https"}
	x.setPair([]byte(bondCookie+spec.Name+"="+formatBond(served, answer.Instance)), scope, 0)
}

func isImmutable(field abi.Field) bool {
	return strings.EqualFold(field.Name, "Cache-Control") && httpguts.HeaderValuesContainsToken([]string{field.Value}, "immutable")
}
