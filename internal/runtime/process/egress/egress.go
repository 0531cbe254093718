// Package egress lets a function with no network reach the hosts that its
// manifest allows. Each host gets an address inside the function's own network,
// where the node listens and relays TCP. The function needs no proxy settings,
// and TLS goes through untouched.
package egress

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// A node opens at most so many connections a second to one host, after a
	// burst, however many clones have just found theirs dead.
	dialsPerSecond, dialBurst = 100, 10

	maxConnections = 256 // from one instance to one host
	dialTimeout    = 10 * time.Second
)

// A Route leads from an address in the function's network to a real host.
type Route struct {
	Inside netip.AddrPort
	Host   string
}

// Routes returns those for a manifest's allow_hosts. They depend on nothing
// else, so an address that the parent has looked up is right in every clone.
func Routes(allowed []string) (routes []Route) {
	addresses := map[string]netip.Addr{"localhost": netip.MustParseAddr("127.0.0.1")}
	next := netip.MustParseAddr("127.70.0.1")
	for _, pattern := range allowed {
		target := url.URL{Host: pattern}
		host, ports := target.Hostname(), []uint16{80, 443}
		if port, err := strconv.ParseUint(target.Port(), 10, 16); err == nil {
			ports = []uint16{uint16(port)}
		}
		if literal, err := netip.ParseAddr(host); err == nil {
			addresses[host] = literal
		} else if !addresses[host].IsValid() {
			addresses[host], next = next, next.Next()
		}
		for _, port := range ports {
			if route := (Route{netip.AddrPortFrom(addresses[host], port), host}); !slices.Contains(routes, route) {
				routes = append(routes, route)
			}
		}
	}
	return routes
}

// HostsFile returns the function's /etc/hosts.
func HostsFile(routes []Route) []byte {
	text := []byte("127.0.0.1 localhost function\n")
	for _, r := range routes {
		if r.Host != r.Inside.Addr().String() {
			text = fmt.Appendf(text, "%s %s\n", r.Inside.Addr(), r.Host)
		}
	}
	return text
}

// A Relay carries the connections of all of a node's instances. The zero value works.
type Relay struct {
	mu    sync.Mutex
	paces map[string]*rate.Limiter // by host and port
}

func (r *Relay) pace(target string) *rate.Limiter {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.paces == nil {
		r.paces = map[string]*rate.Limiter{}
	}
	if r.paces[target] == nil {
		r.paces[target] = rate.NewLimiter(dialsPerSecond, dialBurst)
	}
	return r.paces[target]
}

// Serve relays what comes to the route's listener. When ctx ends it closes the
// listener and every connection.
func (r *Relay) Serve(ctx context.Context, listener *net.TCPListener, route Route) {
	context.AfterFunc(ctx, func() { listener.Close() })
	target := net.JoinHostPort(route.Host, fmt.Sprint(route.Inside.Port()))
	places := make(chan struct{}, maxConnections)
	for ctx.Err() == nil {
		places <- struct{}{}
		inside, err := listener.AcceptTCP()
		if err != nil {
			<-places
			time.Sleep(10 * time.Millisecond) // out of descriptors, or closed
			continue
		}
		go func() {
			defer func() { <-places }()
			defer inside.Close()
			r.carry(ctx, inside, target)
		}()
	}
}

func (r *Relay) carry(ctx context.Context, inside *net.TCPConn, target string) {
	dialing, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	var conn net.Conn
	err := r.pace(target).Wait(dialing)
	if err == nil {
		conn, err = new(net.Dialer).DialContext(dialing, "tcp", target)
	}
	if err != nil {
		_ = inside.SetLinger(0) // a reset is the nearest thing to a refusal
		return
	}
	outside := conn.(*net.TCPConn)
	defer outside.Close()
	hangUp := func() { inside.Close(); outside.Close() }
	defer context.AfterFunc(ctx, hangUp)()
	pour := func(to, from *net.TCPConn) {
		if _, err := io.Copy(to, from); err != nil || to.CloseWrite() != nil {
			hangUp()
		}
	}
	var both sync.WaitGroup
	both.Go(func() { pour(inside, outside) })
	pour(outside, inside)
	both.Wait()
}
