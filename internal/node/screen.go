package node

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/control/catalog"
)

const (
	// maxMetricsAddresses bounds a member's record.
	maxMetricsAddresses = 64
	ownNamePatience     = time.Second
)

// metricsAddresses returns those at which the node's metrics port will answer.
func (n *node) metricsAddresses(ctx context.Context) (all []netip.AddrPort, err error) {
	if n.MetricsListen == "" {
		return nil, nil
	}
	listen, err := net.ResolveTCPAddr("tcp", n.MetricsListen)
	if err != nil {
		return nil, fmt.Errorf("opening the metrics port: %w", err)
	}
	add := func(ip net.IP) {
		address, _ := netip.AddrFromSlice(ip)
		if at := netip.AddrPortFrom(address.Unmap(), uint16(listen.Port)); !ip.IsLinkLocalUnicast() && !slices.Contains(all, at) {
			all = append(all, at)
		}
	}
	if listen.IP == nil {
		listen.IP = net.IPv4zero
	}
	if add(listen.IP); !listen.IP.IsLoopback() { // the advertised one may lie beyond a NAT
		ctx, cancel := context.WithTimeout(ctx, ownNamePatience)
		defer cancel()
		host, _, _ := net.SplitHostPort(n.advertised(n.MetricsListen))
		found, _ := net.DefaultResolver.LookupIP(ctx, "ip", host) // a node need not know its own name
		for _, ip := range found {
			add(ip)
		}
	}
	if listen.IP.IsUnspecified() {
		own, err := net.InterfaceAddrs()
		if err != nil {
			return nil, fmt.Errorf("finding the metrics port's addresses: %w", err)
		}
		for _, address := range own {
			add(address.(*net.IPNet).IP)
		}
	}
	return all[:min(len(all), maxMetricsAddresses)], nil
}

// hasMetrics is the node's outbound.Screen.
func (n *node) hasMetrics(to netip.AddrPort) bool {
	isLocal := func(a netip.Addr) bool { return a.IsLoopback() || a.IsUnspecified() }
	leadsTo := func(at netip.AddrPort) bool {
		a, b := at.Addr(), to.Addr()
		return at.Port() == to.Port() && (a == b || a.IsUnspecified() && isLocal(b) || b.IsUnspecified() && isLocal(a))
	}
	return slices.ContainsFunc(n.catalog.View().Members, func(m catalog.Member) bool { return slices.ContainsFunc(m.Metrics, leadsTo) })
}
