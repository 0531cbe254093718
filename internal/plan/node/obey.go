package node

import (
	"errors"
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/quota"
	"github.com/forktree/forktree/internal/plan/source"
	"github.com/forktree/forktree/internal/telemetry/event"
)

var errNoRoom = errors.New("the node has no room")

// Obey carries out as much of the agent's orders as the node's own resources allow.
// It reports whether any of them said where requests can go.
func (n *Node) Obey(now time.Duration, orders []plan.Order) (routed bool) {
	n.begin(now)
	for i := range orders {
		order := &orders[i]
		f := n.deployed(plan.FunctionOf(order.Function))
		if f == nil {
			continue
		}
		if !order.Stands() || order.Instances != f.status.Live {
			f.touch()
		}
		if order.Function != f.name {
			f.fetchCanary(order.Fetch)
			continue
		}
		f.obey(order)
		routed = routed || len(order.Routes.Peers)+len(order.Routes.Sites) > 0
	}
	return routed
}

func (f *Function) obey(order *plan.Order) {
	n := f.node
	f.outlook, f.unhurried = order.Outlook, order.Unhurried
	n.callersDrain[f] = order.Allotment.CallersDrain
	f.syncKeep()
	if f.lacks(order.Fetch) {
		f.fetch(order.Fetch.Feed, order.Allotment.MayTake)
	}
	if follow := order.Follow; follow != nil && follow.Snapshot == f.main.Snapshot {
		n.Depot.Follow(follow.Snapshot, follow.Feed)
	}
	f.obeyStandby(order)
	f.pool.Advise(order)
	if n.phase == InService { // a draining node keeps its instances until it is relieved
		f.pool.SetTarget(order.Instances)
	}
	f.routes = order.Routes
	if f.pool.SetRoutes(order.Routes) {
		n.Agent.Stir(n.now)
	}
	if len(order.Give) > 0 {
		f.give(quota.RetainingGift(order.Give, f.pool.Status().Rights, order.Retain), order.Recall)
	}
}

func (f *Function) give(to map[string]int, recall bool) {
	if len(to) > 0 {
		f.pool.Give(to, recall)
	}
}

// lacks reports whether an order is for the main image, and that is neither here nor on its way for demand.
func (f *Function) lacks(fetch *plan.Fetch) bool {
	return fetch != nil && fetch.Snapshot == f.main.Snapshot && f.main.copy != plan.Arriving && f.main.copy != plan.Whole
}

// syncKeep tells the pool what a held total needs of it. That is nothing once the
// node is being replaced, since the planners no longer count on its instances.
func (f *Function) syncKeep() {
	n := f.node
	keep := n.Agent.Keep(n.now, f.name)
	if n.phase >= Replacing {
		keep = 0
	}
	f.pool.SetKeep(keep)
}

// fetch brings the main image for demand.
func (f *Function) fetch(feed source.Feed, mayTakeRoom bool) {
	n := f.node
	n.stopStandby()
	f.noteArrival(true)
	n.syncPreferences()
	refusal := f.main.fit.Err
	if n.Machine.FreeRoom()+f.pool.Status().Live == 0 && !mayTakeRoom {
		refusal = errNoRoom
	} else if refusal == nil {
		refusal = f.fetchMain(feed)
	}
	if refusal != nil {
		n.Agent.Refuse(n.now, f.name, refusal.Error())
		f.log(event.Refused, refusal.Error())
	}
	n.sync()
}
