package api

import (
	"fmt"
	"slices"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/plan/calendar"
	"github.com/forktree/forktree/internal/plan/readiness"
)

// sitesOf sums the nodes in service by site. With no function, the room is all that they have.
func sitesOf(view *catalog.View, nodes []*apiv1.NodeStatusResponse, function string) (sites readiness.Sites) {
	for _, node := range nodes {
		member, _ := view.Member(node.Name)
		if node.Draining {
			continue
		}
		at := slices.IndexFunc(sites, func(s readiness.Site) bool { return s.Name == member.Site })
		if at < 0 {
			at, sites = len(sites), append(sites, readiness.Site{Name: member.Site})
		}
		sites[at].Nodes++
		sites[at].Room += fitting(member, node.Functions[function])
		sites[at].Requests += node.Functions[function].GetOffered()
	}
	return sites
}

// fitting is the instances of a function that a node has the room, the memory and the software for.
func fitting(member catalog.Member, state *apiv1.FunctionState) int {
	if state == nil || state.Ceiling == nil {
		return member.Room
	}
	return min(member.Room, int(*state.Ceiling))
}

// addLostSite adds to each function's estimate what the loss of a site would leave it.
func (c census) addLostSite(list []*apiv1.Readiness) {
	for _, r := range list {
		sites := sitesOf(c.view, c.status.Nodes, r.Function)
		if len(sites) < 2 {
			continue
		}
		stranded := strandedOf(c.status, r.Function)
		loss := sites.Lose(int(r.Quota), stranded, int(r.Quota)-stranded)
		r.LostSite = &apiv1.LostSite{Site: loss.Site, Surviving: int32(loss.Surviving), QuotaNeeded: int32(loss.QuotaNeeded), Text: loss.String()}
	}
}

// addTogether adds to each function's estimate its part of the room, which the estimates all count on.
func (c census) addTogether(list []*apiv1.Readiness) {
	var room, largest int
	for _, site := range sitesOf(c.view, c.status.Nodes, "") {
		room, largest = room+site.Room, max(largest, site.Room)
	}
	claims := make([]readiness.Claim, len(list))
	for i, r := range list {
		fn := c.view.Functions[r.Function]
		claims[i] = readiness.Claim{Priority: c.priority(fn), Min: minimum(fn, c.now), Most: int(r.Most)}
	}
	together := readiness.Together(room, claims)
	for i, r := range list {
		claims[i].Most = min(together[i], int(r.LostSite.GetSurviving()))
	}
	surviving := readiness.Together(room-largest, claims)
	for i, r := range list {
		r.Together = int32(together[i])
		r.Text += readiness.IfAllRise(together[i], int(r.Most))
		if lost := r.LostSite; lost != nil {
			lost.Together = int32(surviving[i])
			lost.Text += readiness.IfAllSurvive(surviving[i], int(lost.Surviving))
		}
	}
}

func strandedOf(status *apiv1.StatusResponse, function string) (count int) {
	for _, rights := range status.Stranded {
		if rights.Function == function {
			count += int(rights.Count)
		}
	}
	return count
}

// lostSiteWarnings has one if the window's instances would not all survive the loss of a site.
func lostSiteWarnings(view *catalog.View, status *apiv1.StatusResponse, function string, w calendar.Window) []string {
	fn, sites := view.Functions[function], sitesOf(view, status.Nodes, function)
	peak := minimum(fn, w.Start)
	loss := sites.Lose(fn.Spec.Quota, strandedOf(status, function), peak)
	if len(sites) < 2 || loss.Surviving >= peak {
		return nil
	}
	return []string{fmt.Sprintf("%s's window %s has no margin for a lost site: %s", function, w.ID, loss)}
}
