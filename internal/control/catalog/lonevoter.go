package catalog

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
)

// ErrLoneVoter refuses a new member. Nothing tells a lone voter that is back on an old copy of its
// disk from one that has lost power, unless enough other nodes are there that know better.
var ErrLoneVoter = errors.New("the cluster's only voter is on another machine, and could bring withdrawn releases back " +
	"if it were restored from an old disk; start three nodes with the same three --voter flags, " +
	"or use --etcd, or take that risk with --accept-lone-voter")

// checkLoneVoter is for a node that has never been a member.
func (c *Catalog) checkLoneVoter(ctx context.Context) error {
	if len(c.voters) != 1 || c.voter != nil || c.acceptsLoneVoter {
		return nil
	}
	name := c.Voters()[0]
	near, err := isThisMachine(ctx, c.voters[name])
	if err != nil {
		return fmt.Errorf("find the machine of voter %s: %w", name, err)
	}
	if !near {
		return ErrLoneVoter
	}
	return nil
}

func isThisMachine(ctx context.Context, addr string) (bool, error) {
	host, _, _ := net.SplitHostPort(addr) // CheckVoters has seen to that
	if host == "" {
		return true, nil
	}
	theirs, err := net.DefaultResolver.LookupIP(ctx, "ip", host)
	if err != nil {
		return false, err
	}
	own, err := net.InterfaceAddrs()
	return slices.ContainsFunc(theirs, func(ip net.IP) bool {
		return ip.IsLoopback() || ip.IsUnspecified() || slices.ContainsFunc(own, func(a net.Addr) bool {
			network, ok := a.(*net.IPNet)
			return ok && network.IP.Equal(ip)
		})
	}), err
}
