package egress

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net/netip"
	"slices"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/outbound"
)

// maxNames bounds the hosts that one instance may reach by way of wildcards. Each costs
// its node descriptors, and an address cannot be used again while a cache may hold it.
const maxNames = 256

// A Network is the function's own.
type Network interface {
	// InNetwork runs f so that the sockets it opens belong to the network.
	InNetwork(f func() error) error
	// AddRoute makes a host's address part of the network.
	AddRoute(addr netip.Addr) error
	// HasClosed reports whether the server no longer has its socket between two addresses.
	HasClosed(own, peer netip.AddrPort) bool
	// WithSocket lends use that socket, and reports whether it found it. Finding one may take a search.
	WithSocket(own, peer netip.AddrPort, use func(fd int)) bool
}

// open makes the routes that are known from the start, and the name server.
func (s *Session) open() error {
	routes := mergeLoopback(Routes(s.config.Allowed), s.config.Limits)
	for i, name := range s.config.Names {
		routes = append(routes, wildcardRoutes(s.config.Allowed, name, i)...)
	}
	s.names = slices.Clone(s.config.Names)
	added := map[netip.Addr]bool{}
	for _, route := range routes {
		if addr := route.Inside.Addr(); !addr.IsLoopback() && !added[addr] {
			added[addr] = true
			if err := s.config.Network.AddRoute(addr); err != nil {
				return fmt.Errorf("opening the way to %s: %w", route.Host, err)
			}
		}
	}
	return s.config.Network.InNetwork(func() error {
		if err := s.listen(routes); err != nil {
			return err
		}
		return s.serveDNS()
	})
}

// mergeLoopback leaves one route for a port that is allowed under both localhost and 127.0.0.1, which the
// server cannot tell apart. It has the name with the lower limit, or else the one that is listed first.
func mergeLoopback(routes []Route, limits map[string]int) (merged []Route) {
	limit := func(r Route) int { return cmp.Or(outbound.LimitOf(limits, r.Target()), math.MaxInt) }
	for _, route := range routes {
		twin := slices.IndexFunc(merged, func(r Route) bool { return r.Inside == route.Inside && r.Inside.Addr() == localhost })
		if twin < 0 {
			merged = append(merged, route)
		} else if limit(route) < limit(merged[twin]) {
			merged[twin] = route
		}
	}
	return merged
}

// wildcardRoutes are those of the nth name that a wildcard has allowed.
func wildcardRoutes(allowed []string, name string, n int) (routes []Route) {
	for _, port := range portsOf(allowed, name) {
		routes = append(routes, Route{netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, wildcardNet, byte(n), 1}), port), name})
	}
	return routes
}

// listen must run in the function's network. It passes over routes that are open.
func (s *Session) listen(routes []Route) error {
	for _, route := range routes {
		if slices.Contains(s.Routes(), route) {
			continue
		}
		g, err := s.openRoute(route)
		if err != nil {
			return fmt.Errorf("opening the way to %s: %w", route.Host, err)
		}
		s.mu.Lock()
		s.gates, s.routes = append(s.gates, g), append(s.routes, route)
		s.mu.Unlock()
		context.AfterFunc(s.ctx, func() { g.raw.Close() })
		s.afterDrain(func() { g.listener.Close() })
		go s.dialAll(g, route)
		go s.acceptAll(g, route)
	}
	return nil
}

// openRoute needs what listen does, and is never called twice at once.
func (s *Session) openRoute(route Route) (*gate, error) {
	at := route.Inside
	if !isSteered(at.Addr()) {
		return openGate(at, at, false)
	}
	if s.steering == nil {
		steering, err := newSteering(Routes(s.config.Allowed))
		if err != nil {
			return nil, err
		}
		s.steering = steering
		s.afterDrain(steering.close)
	}
	_, isCall := manifest.Callee(route.Host)
	g, err := openGate(at, asideAddress(len(s.Routes())), isCall && len(portsOf(s.config.Allowed, route.Host)) == 1)
	if err != nil {
		return nil, err
	}
	if err := s.steering.lead(at, g.listener); err != nil {
		g.raw.Close()
		g.listener.Close()
		return nil, err
	}
	return g, nil
}

// addressOf returns the address of an allowed host. One that only a wildcard allows
// gets its routes now, if it exists.
func (s *Session) addressOf(ctx context.Context, name string) (netip.Addr, error) {
	for _, route := range Routes(s.config.Allowed) {
		if route.Host == name {
			return route.Inside.Addr(), nil
		}
	}
	if !s.config.Tap.HoldBack && !slices.Contains(s.Names(), name) {
		if _, err := s.relay.Resolver.LookupHost(ctx, name); err != nil {
			return netip.Addr{}, err
		}
	}
	s.naming.Lock()
	defer s.naming.Unlock()
	n := slices.Index(s.names, name)
	if n < 0 && len(s.names) == maxNames {
		err := fmt.Errorf("the server has looked up %d hosts that wildcards allow, and this instance can reach no more", maxNames)
		s.sayOnce(err.Error())
		return netip.Addr{}, err
	} else if n < 0 {
		n, s.names = len(s.names), append(s.names, name)
	}
	routes := wildcardRoutes(s.config.Allowed, name, n)
	return routes[0].Inside.Addr(), s.config.Network.InNetwork(func() error { return s.listen(routes) })
}

// Routes returns those that are open.
func (s *Session) Routes() []Route {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.routes)
}

// Names returns the hosts that wildcards have allowed so far, for the Config of a clone.
func (s *Session) Names() []string {
	s.naming.Lock()
	defer s.naming.Unlock()
	return slices.Clone(s.names)
}
