package catalog

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
)

// ErrLoneVoter refuses a new member. Nothing tells a lone voter that is back on an old copy of its
// disk from one that has lost power, unless enough other nodes are there that know better.
var ErrLoneVoter = errors.New("the cluster's only voter is on another machine, and could bring withdrawn releases back " +
	"if it were restored from an old disk; start three nodes with the same three --voter flags, " +
	"or use --etcd, or take that risk with --accept-lone-voter")

// checkVoterCount finds out whether a session's server is a lone voter. It refuses one that should be one of three, which
// has a history of its own. A node that knows of only one voter may go on with it after that has become one of three.
func (c *Catalog) checkVoterCount(s *session) error {
	if len(c.voters) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(s.lifetime, 2*s.patience())
	defer cancel()
	list, err := etcdserverpb.NewClusterClient(s.conn).MemberList(ctx, &etcdserverpb.MemberListRequest{})
	if err != nil {
		return err
	}
	if s.lone = len(list.Members) == 1; len(list.Members) < len(c.voters) {
		return errors.New("it runs as the only voter; restart it with the same --voter flags as the others")
	}
	return nil
}

// checkLoneVoter is for a node that has never been a member.
func (c *Catalog) checkLoneVoter(ctx context.Context) error {
	if c.voter != nil || c.acceptsLoneVoter {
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
