package identity

import (
	"crypto/tls"
	"errors"
	"net"
	"strings"
	"testing"
	"time"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// shake returns what each end made of a handshake.
func shake(t *testing.T, client, server *tls.Config) (clientErr, serverErr error) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	dialled := must(net.Dial("tcp", listener.Addr().String()))
	defer dialled.Close()
	accepted := must(listener.Accept())
	defer accepted.Close()
	served := make(chan error)
	go func() { served <- tls.Server(accepted, server).HandshakeContext(t.Context()) }()
	return tls.Client(dialled, client).HandshakeContext(t.Context()), <-served
}

func TestNodesAdmitOnlyTheirOwn(t *testing.T) {
	token := NewToken()
	a, b, stranger := must(New(token, "a")), must(New(token+"\n", "b")), must(New(NewToken(), "b"))
	for _, now := range []time.Time{{}, time.Now().AddDate(500, 0, 0)} {
		client, server := a.ClientTLS("b"), b.ServerTLS()
		client.Time = func() time.Time { return now }
		server.Time = client.Time
		if err := errors.Join(shake(t, client, server)); err != nil {
			t.Errorf("at %v: %v", now, err)
		}
	}
	if err, _ := shake(t, a.ClientTLS("c"), b.ServerTLS()); err == nil {
		t.Error("b passed for c")
	}
	if err, _ := shake(t, a.ClientTLS(""), stranger.ServerTLS()); !errors.Is(err, ErrStranger) {
		t.Errorf("dialling a stranger: %v", err)
	}
	stolen := b.certificate
	stolen.PrivateKey = stranger.certificate.PrivateKey
	for name, certificates := range map[string][]tls.Certificate{
		"no certificate":             nil,
		"another cluster's":          {stranger.certificate},
		"a node's, without its key":  {stolen},
		"the control API's identity": must(APIServerTLS(token)).Certificates,
	} {
		if _, err := shake(t, &tls.Config{InsecureSkipVerify: true, Certificates: certificates}, a.ServerTLS()); err == nil {
			t.Errorf("admitted a client with %s", name)
		}
	}
}

func TestAPITokenPinsTheServer(t *testing.T) {
	token := NewToken()
	client := must(APIClientTLS(APIToken(token)))
	if err := errors.Join(shake(t, client, must(APIServerTLS(token)))); err != nil {
		t.Fatal(err)
	}
	// The holder of the API token must not be able to pose as the server.
	for _, other := range []string{NewToken(), strings.TrimPrefix(APIToken(token), apiPrefix)} {
		if err, _ := shake(t, client, must(APIServerTLS(other))); err == nil {
			t.Error("trusted another server")
		}
	}
}

func TestBadInput(t *testing.T) {
	for _, pair := range [][2]string{{"", "a"}, {"hunter2", "a"}, {APIToken(NewToken()), "a"}, {NewToken(), ""}, {NewToken(), "a/b"}} {
		if _, err := New(pair[0], pair[1]); err == nil {
			t.Errorf("accepted token %q for node %q", pair[0], pair[1])
		}
	}
}

func FuzzAPIToken(f *testing.F) {
	f.Add(APIToken(NewToken()))
	f.Fuzz(func(t *testing.T, token string) {
		if pin, err := pinOfAPIToken(token); err == nil && len(pin) != pinBytes {
			t.Fatalf("a pin of %d bytes", len(pin))
		}
	})
}
