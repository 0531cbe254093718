package gateway

import (
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"testing"

	"github.com/pires/go-proxyproto"
	"github.com/pires/go-proxyproto/tlvparse"

	"github.com/forktree/forktree/internal/abi"
)

func trusting(header string) Proxies {
	return Proxies{[]netip.Prefix{netip.MustParsePrefix("127.0.0.0/8"), netip.MustParsePrefix("10.0.0.0/8")}, header}
}

func proxyHeader(t *testing.T, version byte, client string, extras ...proxyproto.TLV) string {
	from := net.TCPAddrFromAddrPort(netip.MustParseAddrPort(client))
	header := proxyproto.HeaderProxyFromAddrs(version, from, from)
	header.SetTLVs(extras)
	text, err := header.Format()
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func TestTheFunctionGetsTheClientsRealAddress(t *testing.T) {
	forged := ""
	for name := range strings.FieldsSeq(`X-Forwarded-For x_forwarded_for X.Forwarded.For Forwarded X-Real-IP True-Client-IP
		CF-Connecting-IP X-Cluster-Client-Ip Client_IP X-Original-Forwarded-For Remote-Addr Forktree-Client-Addr forktree.client.addr
		X_Forwarded_Host X_Forwarded_Proto`) {
		forged += name + ": 6.6.6.6\r\n"
	}
	const secure, port = "X-Forwarded-Proto: https\r\nX-Forwarded-Host: front\r\n", "X-Forwarded-Port: 443\r\n"
	overTLS, _ := tlvparse.PP2SSL{Client: tlvparse.PP2_BITFIELD_CLIENT_SSL, TLV: []proxyproto.TLV{{Type: proxyproto.PP2_SUBTYPE_SSL_VERSION, Value: []byte("TLSv1.3")}}}.Marshal()
	padding := proxyproto.TLV{Type: proxyproto.PP2_TYPE_NOOP, Value: make([]byte, 2*proxyHeaderBytes)}
	for _, c := range []struct {
		proxies      Proxies
		before, sent string
		want         string // the scheme, host and client, and any field beside ours; "self" is the socket's address
	}{
		{Proxies{}, "", forged + secure + port, "http shop self"},
		{trusting(""), "", "", "http shop self"},
		{trusting(""), "", forged + "X-Forwarded-For: 6.6.6.6, 1.2.3.4, 10.0.0.1\r\n", "http shop 1.2.3.4:0"},
		{trusting(""), "", "X-Forwarded-For: [2001:db8::1]:80\r\n" + secure + port, "https front [2001:db8::1]:80 X-Forwarded-Port"},
		{trusting(""), "", "X-Forwarded-For: 6.6.6.6, unknown\r\n", "http shop self"},
		{trusting(""), "", "X-Forwarded-For: \"6.6.6.6\r\nX-Forwarded-For: 1.2.3.4\r\n", "http shop 1.2.3.4:0"},
		{trusting(""), "", "Forwarded: for=6.6.6.6\r\n", "http shop self"},

		{trusting(Forwarded), "", forged + secure, "http shop self"},
		{trusting(Forwarded), "", `Forwarded: for=6.6.6.6, For="[2001:db8::1]";proto=https;host="front:1", for=10.0.0.1;proto=http` + "\r\n", "https front:1 [2001:db8::1]:0"},
		{trusting(Forwarded), "", `Forwarded: for=6.6.6.6;a=", for="1.2.3.4:5"` + "\r\n", "http shop 1.2.3.4:5"},
		{trusting(Forwarded), "", `Forwarded: for=1.2.3.4;by="\", for=6.6.6.6;a=\"\\"` + "\r\n", "http shop 1.2.3.4:0"},

		{trusting(ProxyProtocol), "PROXY UNKNOWN\r\n", forged + secure + port, "http shop self"},
		{trusting(ProxyProtocol), proxyHeader(t, 1, "10.2.3.4:5"), forged + secure, "http shop 10.2.3.4:5"},
		{trusting(ProxyProtocol), proxyHeader(t, 2, "[2001:db8::1]:80", padding, overTLS), forged, "https shop [2001:db8::1]:80"},
	} {
		s := newShop(t, true, Options{Proxies: c.proxies})
		client := call(t, s.Server, c.before+"GET /function/f HTTP/1.1\r\nHost: shop\r\nX-Zip: 1\r\n"+c.sent+"\r\n")
		words := strings.Fields(strings.Replace(c.want, "self", client.LocalAddr().String(), 1))
		scheme, host, socket := words[0], words[1], words[2]
		ip, _, _ := net.SplitHostPort(socket)
		node := ip
		if strings.Contains(ip, ":") {
			node = `"[` + ip + `]"`
		}
		want := http.Header{
			"Via": {"1.1 forktree"}, "X-Zip": {"1"},
			forwardedFor: {ip}, forwardedHost: {host}, forwardedProto: {scheme}, abi.ClientAddrHeader: {socket},
			forwarded: {fmt.Sprintf("for=%s;host=%q;proto=%s", node, host, scheme)},
		}
		for _, name := range words[3:] {
			want.Set(name, "443")
		}
		i := s.next(t, "/")
		i.answer()
		got := abi.HTTPHeader(i.request.Header)
		if got.Del(requestIDHeader); fmt.Sprint(got) != fmt.Sprint(want) {
			t.Errorf("%q\ngot  %v\nwant %v", c.before+c.sent, got, want)
		}
	}
}

func TestAHostCannotForgeAClient(t *testing.T) {
	s := newShop(t, false, Options{Proxies: trusting(XForwardedFor)})
	for _, host := range []string{"a;for=6.6.6.6", "a,for=6.6.6.6", "a\r\nX-Forwarded-Host: a\";for=6.6.6.6;b=\""} {
		call(t, s.Server, "GET /function/f HTTP/1.1\r\nHost: "+host+"\r\n\r\n")
		i := s.next(t, "/")
		i.answer()
		if seen := fmt.Sprint(i.request.Header); strings.Contains(seen, "6.6.6.6") {
			t.Error(seen)
		}
	}
}

func TestTheProxyProtocolIsReadOnlyFromTrustedProxies(t *testing.T) {
	stranger := Proxies{[]netip.Prefix{netip.MustParsePrefix("10.0.0.0/8")}, ProxyProtocol}
	for _, proxies := range []Proxies{stranger, trusting(XForwardedFor)} {
		s := newShop(t, false, Options{Proxies: proxies})
		call(t, s.Server, proxyHeader(t, 1, "6.6.6.6:1")+getOf("/")).expect(t, "GET", 400, "bad_request")
	}
}

func TestAProxyThatSendsNoHeaderGetsOnlyHealthChecks(t *testing.T) {
	s := newShop(t, false, Options{Proxies: trusting(ProxyProtocol)})
	c := call(t, s.Server, "GET /healthz HTTP/1.1\r\nHost: shop\r\n\r\n"+getOf("/"))
	c.expect(t, "GET", 200, "")
	c.expect(t, "GET", 400, "must send a PROXY header")
	c.expectEnd(t)
}

func TestTheProxyProtocolComesBeforeTLS(t *testing.T) {
	certified := httptest.NewTLSServer(nil)
	defer certified.Close()
	s := serve(t, func(x *Exchange) { x.answer(abi.Response{Status: http.StatusOK, Body: x.peer.socket}) }, func(s *Server) {
		s.tls, s.proxies = certified.TLS, trusting(ProxyProtocol)
	})
	conn := tls.Client(call(t, s, proxyHeader(t, 2, "1.2.3.4:5")), &tls.Config{InsecureSkipVerify: true})
	io.WriteString(conn, "GET / HTTP/1.1\r\nHost: shop\r\nConnection: close\r\n\r\n")
	if answer, _ := io.ReadAll(conn); !strings.HasSuffix(string(answer), "1.2.3.4:5") {
		t.Errorf("got %q", answer)
	}
}
