package gateway

import (
	"bufio"
	"bytes"
	"errors"
	"iter"
	"net/netip"
	"slices"

	"github.com/pires/go-proxyproto"
	"github.com/pires/go-proxyproto/tlvparse"
)

// Proxies are the load balancers that are believed about their clients.
type Proxies struct {
	Networks []netip.Prefix
	// Header is the one that they write. The others are not read, since a proxy
	// passes on whatever its client has put there. Empty means XForwardedFor.
	Header string
}

// The values of Proxies.Header.
const (
	XForwardedFor = "x-forwarded-for" // with X-Forwarded-Proto and X-Forwarded-Host
	Forwarded     = "forwarded"       // of RFC 7239
	ProxyProtocol = "proxy-protocol"  // of HAProxy, in either version
)

func (p Proxies) include(ip netip.Addr) bool {
	return slices.ContainsFunc(p.Networks, func(network netip.Prefix) bool { return network.Contains(ip) })
}

// senderOf goes back along the request's way to the nearest address that is not a
// proxy's. Each proxy appends the one that it heard from, so all before that may be forged.
func (p Proxies) senderOf(x *Exchange, host string) sender {
	s := sender{address: x.peer, https: x.https, asked: []byte(host)}
	if s.proxied = p.Header != ProxyProtocol && p.include(s.ip); !s.proxied {
		return s
	}
	list := func(name string) iter.Seq[[]byte] {
		return splitBackward(bytes.Join(x.request.Header.PeekAll(name), []byte(",")), ',')
	}
	if p.Header == Forwarded {
		for element := range list(forwarded) {
			s.learn(parameter(element, "proto"), parameter(element, "host"))
			if !s.cameFrom(parameter(element, "for")) || !p.include(s.ip) {
				break
			}
		}
		return s
	}
	s.learn(first(list(forwardedProto)), first(list(forwardedHost)))
	for hop := range list(forwardedFor) {
		if !s.cameFrom(hop) || !p.include(s.ip) {
			break
		}
	}
	return s
}

// learn takes what a proxy says. Either may be empty.
func (s *sender) learn(scheme, host []byte) {
	if len(scheme) > 0 {
		s.https = bytes.EqualFold(scheme, []byte("https"))
	}
	if len(host) > 0 {
		s.asked = host
	}
}

// cameFrom takes an address, with or without a port, and reports whether it was one.
func (s *sender) cameFrom(hop []byte) bool {
	socket, err := netip.ParseAddrPort(string(hop))
	if err != nil {
		ip, _ := netip.ParseAddr(string(bytes.Trim(hop, "[]")))
		socket = netip.AddrPortFrom(ip, 0)
	}
	if socket.IsValid() {
		s.address = newAddress(socket)
	}
	return socket.IsValid()
}

// parameter returns a value from one element of a Forwarded field, without its quotes.
func parameter(element []byte, name string) []byte {
	for pair := range splitBackward(element, ';') {
		if key, value, _ := bytes.Cut(pair, []byte("=")); bytes.EqualFold(key, []byte(name)) {
			return bytes.Trim(value, `"`)
		}
	}
	return nil
}

// splitBackward yields a list's items from the last to the first, and leaves quoted
// text whole. Read forward, a client's open quote would swallow what a proxy appended.
func splitBackward(list []byte, separator byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		end, quoted := len(list), false
		for at := end - 1; at >= 0; at-- {
			switch {
			case list[at] == '"' && !(quoted && at > 0 && list[at-1] == '\\'):
				quoted = !quoted
			case list[at] == separator && !quoted:
				if !yield(bytes.TrimSpace(list[at+1 : end])) {
					return
				}
				end = at
			}
		}
		yield(bytes.TrimSpace(list[:end]))
	}
}

func first(items iter.Seq[[]byte]) []byte {
	for item := range items {
		return item
	}
	return nil
}

// TrustProxies makes the server read the PROXY protocol from them, if they speak it. Call it before Serve.
func (s *Server) TrustProxies(p Proxies) { s.proxies = p }

// A proxiedStream must begin with a header of the PROXY protocol.
type proxiedStream struct {
	stream
	ahead []byte // read with the header, but no part of it
}

// proxyHeaderBytes holds a usual header in one read.
const proxyHeaderBytes = 256

// readHeader makes the connection the client's. One whose header names no client stays the proxy's own.
// One with no header gets only health checks: if a proxy that sends none seemed to work, its clients could send their own.
func (p *proxiedStream) readHeader(c *connection) error {
	in := bufio.NewReaderSize(p.stream, proxyHeaderBytes)
	header, err := proxyproto.Read(in)
	p.ahead, _ = in.Peek(in.Buffered())
	if errors.Is(err, proxyproto.ErrNoProxyProtocol) {
		c.unnamed = true
		return nil
	} else if err != nil {
		return err
	}
	if source, _, ok := header.TCPAddrs(); ok && header.Command.IsProxy() {
		extras, _ := header.TLVs()
		ssl, _ := tlvparse.FindSSL(extras)
		c.peer, c.https = addressOf(source), c.https || ssl.ClientSSL()
	}
	return nil
}

func (p *proxiedStream) Await() error {
	if len(p.ahead) > 0 {
		return nil
	}
	return p.stream.Await()
}

func (p *proxiedStream) Read(into []byte) (int, error) {
	if len(p.ahead) == 0 {
		return p.stream.Read(into)
	}
	n := copy(into, p.ahead)
	p.ahead = p.ahead[n:]
	return n, nil
}
