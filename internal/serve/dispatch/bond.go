package dispatch

import (
	"context"
	"errors"

	"github.com/forktree/forktree/internal/plan/fair"
	"github.com/forktree/forktree/internal/plan/route"
	"github.com/forktree/forktree/internal/runtime/calls"
)

// ErrElsewhere means that no instance which the request's bond admits is here, or that its own was not free in time.
// The function has not seen the request.
var ErrElsewhere = errors.New("the buyer's instance or revision cannot take the request here")

// ProspectWithin is ProspectFor, for a request with a bond.
func (p *Pool) ProspectWithin(ctx context.Context, client fair.Client, bond *route.Bond) route.Prospect {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.makeWayFor(client)
	_, rank := calls.TermsOf(ctx)
	return p.rules.ProspectWithin(bond, client, rank, forStart(ctx))
}

// turnedAway is the error of a request that got no instance.
func (p *Pool) turnedAway(bond *route.Bond, err error) error {
	if err != ErrBusy || !bond.Tied() {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if bond.Instance != "" || !p.rules.Honours(bond) {
		return ErrElsewhere
	}
	return err
}

// NodeOf returns the node that an instance's id begins with, or "" if that is no id.
func NodeOf(instance string) string {
	const suffix = len("-0123456789ab")
	if at := len(instance) - suffix; at > 0 && instance[at] == '-' {
		return instance[:at]
	}
	return ""
}
