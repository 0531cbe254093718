package gateway

import (
	"bytes"
	"net"
	"net/netip"
	"slices"
	"strings"

	"github.com/forktree/forktree/internal/abi"
)

const forwardedFor, forwardedProto = "X-Forwarded-For", "X-Forwarded-Proto"

// Proxies are the networks of the load balancers whose X-Forwarded-For is believed.
type Proxies []netip.Prefix

func (p Proxies) include(ip netip.Addr) bool {
	return slices.ContainsFunc(p, func(network netip.Prefix) bool { return network.Contains(ip) })
}

// An address is a client's, spelt once for all its requests.
type address struct {
	ip           netip.Addr
	host, socket []byte // without the port, and with it
}

func newAddress(a netip.AddrPort) address {
	ip := a.Addr().Unmap().WithZone("")
	return address{ip, ip.AppendTo(nil), netip.AddrPortFrom(ip, a.Port()).AppendTo(nil)}
}

func addressOf(conn net.Conn) address {
	tcp, _ := conn.RemoteAddr().(*net.TCPAddr)
	return newAddress(tcp.AddrPort())
}

func (a address) addTo(request *abi.Builder) {
	request.AddField([]byte(forwardedFor), a.host)
	request.AddField([]byte(abi.ClientAddrHeader), a.socket)
}

// clientOf returns the nearest address on the request's way that is not a proxy's.
// Each proxy appends the one that it heard from, so all before that may be forged.
func (p Proxies) clientOf(x *Exchange) address {
	if !p.include(x.peer.ip) {
		return x.peer
	}
	nearest := x.peer
	hops := bytes.Split(bytes.Join(x.request.Header.PeekAll(forwardedFor), []byte(",")), []byte(","))
	for _, hop := range slices.Backward(hops) {
		text := strings.TrimSpace(string(hop))
		if ip, err := netip.ParseAddr(text); err == nil {
			nearest = newAddress(netip.AddrPortFrom(ip, 0))
		} else if socket, err := netip.ParseAddrPort(text); err == nil {
			nearest = newAddress(socket)
		} else {
			break
		}
		if !p.include(nearest.ip) {
			break
		}
	}
	return nearest
}

// addressSuffixes end the names of the fields in which proxies and CDNs give a
// client's address, and which frameworks believe. They are in lower case, without
// the punctuation on which servers disagree.
var addressSuffixes = []string{
	"forwarded", "forwardedfor", "realip", "clientip", "connectingip", "connectingipv6", "pseudoipv4", "originatingip",
	"remoteip", "userip", "socketip", "remoteaddr", "remoteaddress", "clientaddr", "clientaddress", "externaladdress", "vieweraddress",
}

// claimsAddress reports whether a field of this name may be taken for the client's address.
func claimsAddress(name []byte) bool {
	letters := make([]byte, 0, 64)
	for _, c := range name {
		if isAlphanumeric(c) {
			letters = append(letters, c|0x20) // digits have that bit already
		}
	}
	for _, suffix := range addressSuffixes {
		if at := len(letters) - len(suffix); at >= 0 && letters[at] == suffix[0] && string(letters[at:]) == suffix {
			return true
		}
	}
	return false
}

func isAlphanumeric(c byte) bool { return '0' <= c && c <= '9' || 'a' <= c|0x20 && c|0x20 <= 'z' }
