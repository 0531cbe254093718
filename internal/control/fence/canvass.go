package fence

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/plan/fencing"
)

// viaScheme begins a URL that a witness passes on: another member's peer address, its name, and
// the URL for that one to try. An older witness takes it for a gateway which does not answer.
const viaScheme = "via://"

// A route is the members that pass a question on from the lead, and last the one that answers it.
type route []catalog.Member

func (r route) end() (witness catalog.Member) {
	if len(r) > 0 {
		witness = r[len(r)-1]
	}
	return witness
}

// wrap returns the URL to give to the route's first member.
func (r route) wrap(url string) string {
	for _, m := range slices.Backward(r[1:]) {
		url = viaScheme + m.PeerAddr + "/" + m.Name + "/" + url
	}
	return url
}

func peerPort(_, m catalog.Member) []string { return []string{peerScheme + m.PeerAddr + "/" + m.Name} }

// eitherPort leaves a gateway to witnesses of its own site. Elsewhere a private address may be another machine's.
func eitherPort(witness, m catalog.Member) []string {
	if m.Site == witness.Site {
		return append(peerPort(witness, m), m.GatewayURL)
	}
	return peerPort(witness, m)
}

// canvassFleet asks every member about all the nodes that a round would power off, and names for each one a member that
// it answers. Members that are cut from the lead are asked through those that reach them.
func (w *watcher) canvassFleet(ctx context.Context, decisions []fencing.Decision, suspects []string) map[string]string {
	var accused, unheard []catalog.Member
	var routes []route
	for _, m := range w.Catalog.View().Members {
		if slices.ContainsFunc(decisions, func(d fencing.Decision) bool { return d.Node == m.Name && d.Action == fencing.PowerOff }) {
			accused = append(accused, m)
		} else if !m.Fenced && m.Name != w.Name && !slices.Contains(suspects, m.Name) {
			routes = append(routes, route{m})
		}
		if !m.Fenced && m.Name != w.Name {
			unheard = append(unheard, m)
		}
	}
	reachedBy := map[string]string{}
	for len(routes) > 0 {
		found := w.canvass(ctx, routes, accused, eitherPort)
		for node, r := range found.reachedBy {
			reachedBy[node] = r.end().Name
		}
		accused = slices.DeleteFunc(accused, func(m catalog.Member) bool { return reachedBy[m.Name] != "" })
		unheard = slices.DeleteFunc(unheard, func(m catalog.Member) bool { return found.heard[m.Name] != nil })
		sought := slices.DeleteFunc(slices.Clone(unheard), func(m catalog.Member) bool { // the accused have just been tried
			return slices.ContainsFunc(accused, func(other catalog.Member) bool { return other.Name == m.Name })
		})
		if len(accused) == 0 || len(sought) == 0 {
			break
		}
		relays := w.canvass(ctx, slices.Collect(maps.Values(found.heard)), sought, peerPort).reachedBy
		routes = nil
		for _, m := range sought {
			if relay := relays[m.Name]; relay != nil {
				routes = append(routes, append(slices.Clone(relay), m))
			}
		}
	}
	return reachedBy
}

// findings are those of one canvass, by node.
type findings struct {
	heard     map[string]route // the witnesses that replied
	reachedBy map[string]route // for each node that answered, one of its witnesses
}

// canvass has the witness at the end of each route try the ports of all the nodes that are sought.
func (w *watcher) canvass(ctx context.Context, routes []route, sought []catalog.Member, ports func(witness, m catalog.Member) []string) findings {
	var mu sync.Mutex // guards found
	found := findings{map[string]route{}, map[string]route{}}
	var asking sync.WaitGroup
	for _, r := range routes {
		asking.Go(func() {
			var urls, owners []string
			for _, m := range sought {
				for _, url := range ports(r.end(), m) {
					urls, owners = append(urls, r.wrap(url)), append(owners, m.Name)
				}
			}
			replies := w.askWitness(ctx, r[0], urls)
			mu.Lock()
			defer mu.Unlock()
			for i, reply := range replies {
				if found.heard[r.end().Name] = r; reply == fencing.Answered {
					found.reachedBy[owners[i]] = r
				}
			}
		})
	}
	asking.Wait()
	return found
}
