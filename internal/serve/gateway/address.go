package gateway

import (
	"bytes"
	"net"
	"net/netip"

	"golang.org/x/net/http/httpguts"

	"github.com/forktree/forktree/internal/abi"
)

const (
	forwarded      = "Forwarded"
	forwardedFor   = "X-Forwarded-For"
	forwardedHost  = "X-Forwarded-Host"
	forwardedProto = "X-Forwarded-Proto"
)

// An address is a client's, spelt once for all its requests.
type address struct {
	ip           netip.Addr
	host, socket []byte // without the port, and with it
}

func newAddress(a netip.AddrPort) address {
	ip := a.Addr().Unmap().WithZone("")
	return address{ip, ip.AppendTo(nil), netip.AddrPortFrom(ip, a.Port()).AppendTo(nil)}
}

func addressOf(a net.Addr) address {
	tcp, _ := a.(*net.TCPAddr)
	return newAddress(tcp.AddrPort())
}

// A sender is the client of a request, and how it reached the first proxy or this node.
type sender struct {
	address
	https   bool
	asked   []byte // the host that it asked for
	key     []byte // what it is known by, if not its address
	proxied bool   // a trusted proxy wrote the request's header

	rehearsal, sample bool // it has shown a pass for these marks
}

func (s sender) addTo(request *abi.Builder) {
	scheme := []byte("http")
	if s.https {
		scheme = []byte("https")
	}
	element := append(make([]byte, 0, 128), "for="...)
	if s.ip.Is6() {
		element = append(append(append(element, `"[`...), s.host...), `]"`...)
	} else {
		element = append(element, s.host...)
	}
	// Any other host could end its quotes, and forge a second client.
	if len(s.asked) > 0 && httpguts.ValidHostHeader(string(s.asked)) && !bytes.ContainsAny(s.asked, ",;=") {
		element = append(append(append(element, `;host="`...), s.asked...), '"')
		request.AddField([]byte(forwardedHost), s.asked)
	}
	request.AddField([]byte(forwarded), append(append(element, ";proto="...), scheme...))
	request.AddField([]byte(forwardedFor), s.host)
	request.AddField([]byte(forwardedProto), scheme)
	request.AddField([]byte(abi.ClientAddrHeader), s.socket)
	s.addMarks(request)
	if len(s.key) > 0 {
		request.AddField([]byte(clientKeyHeader), s.key)
	}
}

// addressSuffixes end the names of the fields in which proxies and CDNs give a
// client's address, and which frameworks believe. They are in lower case, without
// the punctuation on which servers disagree.
var addressSuffixes = []string{
	"forwarded", "forwardedfor", "realip", "clientip", "connectingip", "connectingipv6", "pseudoipv4", "originatingip",
	"remoteip", "userip", "socketip", "remoteaddr", "remoteaddress", "clientaddr", "clientaddress", "externaladdress", "vieweraddress",
}

// maySend reports whether a field of this name may reach the function as it came.
// It may not if addTo writes it, or if it could be taken for the client's address.
// The other X-Forwarded- fields are for trusted proxies alone.
func (s sender) maySend(name []byte) bool {
	letters := make([]byte, 0, 64)
	for _, c := range name {
		if isAlphanumeric(c) {
			letters = append(letters, c|0x20) // digits have that bit already
		}
	}
	for _, suffix := range addressSuffixes {
		if at := len(letters) - len(suffix); at >= 0 && letters[at] == suffix[0] && string(letters[at:]) == suffix {
			return false
		}
	}
	rest, ok := bytes.CutPrefix(letters, []byte("xforwarded"))
	return !ok || s.proxied && string(rest) != "host" && string(rest) != "proto"
}

func isAlphanumeric(c byte) bool { return '0' <= c && c <= '9' || 'a' <= c|0x20 && c|0x20 <= 'z' }
