package node

import (
	"context"
	"fmt"
	"maps"
	"net"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/control/api"
	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/runtime/outbound"
)

// Some successors cannot start until a draining node's instances have ended, since those hold the rights.

const (
	// hostPatience is for a host to accept a connection.
	hostPatience = 3 * time.Second
	// fitPatience is for a node to say whether it can run a snapshot. The drain asks again if none does.
	fitPatience = 3 * time.Second
)

// lackOfSuccessors words what the successors of a function's last instances would lack, as far as that shows without a start.
func (dr *drainer) lackOfSuccessors(ctx context.Context, d *drain) string {
	var last []catalog.Function
	dr.loop.do(func() {
		for _, f := range *dr.loop.functions.Load() {
			if f.pool.Status().Ready > 0 && f.rules.Outlook().Relieving() == 0 {
				last = append(last, f.record)
			}
		}
	})
	const advice = "; `forktree node stop` ends its last instance regardless"
	for _, fn := range last {
		spec := fn.Spec
		if !dr.runsElsewhere(ctx, fn.Snapshot) {
			return fmt.Sprintf("another node that has etcd and can run %s; `forktree status` and `forktree events` say what they lack", spec.Name) + advice
		}
		if gone := dr.catalog.View().Lacking(spec); len(gone) > 0 {
			return fmt.Sprintf("the secret %s to be set, without which %s cannot start again", gone[0], spec.Name) + advice
		}
		if spec.ClonedAt(dr.loop.clock.Now()) && spec.AfterClone == "" { // the snapshot has what start-up read
			continue
		}
		if gone := dr.catalog.View().Missing(spec); len(gone) > 0 {
			return fmt.Sprintf("the secret %s to be set, which %s may read as it starts", gone[0], spec.Name) + advice
		}
		if host := d.unreachableHost(ctx, spec); host != "" {
			return fmt.Sprintf("%s to be reachable, which %s reads as it starts", host, spec.Name) + advice
		}
	}
	return ""
}

// runsElsewhere is false if every other node in service is unfit for a snapshot, or would not hear of a right.
func (dr *drainer) runsElsewhere(ctx context.Context, m snapshot.Manifest) bool {
	fits := func(node string) bool {
		ctx, cancel := context.WithTimeout(ctx, fitPatience)
		defer cancel()
		why, err := dr.peers.Unfit(ctx, node, m)
		return err == nil && why == ""
	}
	for _, names := range dr.candidates() {
		withEtcd, _ := api.ImagesInService(ctx, dr.peers, names)
		if slices.ContainsFunc(slices.Collect(maps.Keys(withEtcd)), fits) {
			return true
		}
	}
	return false
}

// unreachableHost names one that answered the function's start, and now takes no connection.
// It leaves alone those to which a connection needs a permit.
func (d *drain) unreachableHost(ctx context.Context, spec manifest.Function) string {
	for _, target := range slices.Sorted(maps.Keys(spec.Start.Reads)) {
		_, isCall := manifest.Callee(target)
		isHost := !isCall && outbound.Lists(spec.AllowHosts, target)
		if !isHost || !spec.Start.Reads[target].Answered || d.reached[target] || outbound.LimitOf(spec.ConnectionLimits, target) > 0 {
			continue
		}
		conn, err := (&net.Dialer{Timeout: hostPatience}).DialContext(ctx, "tcp", target)
		if err != nil {
			return target
		}
		conn.Close()
		d.reached[target] = true
	}
	return ""
}
