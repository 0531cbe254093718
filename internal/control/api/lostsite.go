package api

import (
	"context"
	"fmt"
	"time"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/plan/calendar"
	"github.com/forktree/forktree/internal/plan/readiness"
)

// sitesOf sums the nodes in service by site. With no function, the room is all that they have.
func sitesOf(view *catalog.View, nodes []*apiv1.NodeStatusResponse, function string) (sites readiness.Sites) {
	for _, node := range nodes {
		member, _ := view.Member(node.Name)
		if state := node.Functions[function]; !node.Draining {
			sites = sites.With(member.Site, fitting(member, state), state.GetOffered())
		}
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
		loss.Hold = holdOf(c.status.Nodes, r.Function)
		r.LostSite = &apiv1.LostSite{
			Site: loss.Site, Surviving: int32(loss.Surviving), QuotaNeeded: int32(loss.QuotaNeeded), RateEach: loss.RateEach(), Text: loss.String(),
		}
	}
}

// holdOf is the mean of what the nodes have measured, by the requests that each has run.
func holdOf(nodes []*apiv1.NodeStatusResponse, function string) time.Duration {
	var sum, requests float64
	for _, node := range nodes {
		state := node.Functions[function]
		if hold := state.GetReadiness().GetHold().AsDuration(); hold > 0 {
			sum, requests = sum+float64(hold)*float64(state.Executed), requests+float64(state.Executed)
		}
	}
	return time.Duration(sum / max(requests, 1))
}

// adviceWait is how long a deploy waits for the nodes' figures. It does without if any is silent.
const adviceWait = 500 * time.Millisecond

// lostSiteAdvice is what status says of a function's quota and a lost site, or "".
func (s *Server) lostSiteAdvice(ctx context.Context, function string) string {
	view := s.config.Catalog.View()
	if len(membersBySite(view)) < 2 {
		return ""
	}
	ctx, cancel := context.WithTimeout(ctx, adviceWait)
	defer cancel()
	nodes, silent := s.statusesOf(ctx, view.Members, function)
	sites, quota := sitesOf(view, nodes, function), view.Functions[function].Spec.Quota
	if len(silent) > 0 || len(sites) < 2 {
		return ""
	}
	loss := sites.Lose(quota, 0, quota)
	loss.Hold = holdOf(nodes, function)
	return fmt.Sprintf("with a quota of %d, %s", quota, loss)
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
