package gateway

import (
	"bufio"
	"crypto/tls"
	"io"
	"testing"
	"time"
)

func TestASessionResumesAtAnyNodeOfItsCluster(t *testing.T) {
	node := func(secret string) *Server {
		return serve(t, echo, func(s *Server) {
			s.tls = serveTLS(t).tls.Clone()
			s.ShareSessions([]byte(secret))
		})
	}
	first, second, stranger := node("ours"), node("ours"), node("theirs")
	for version, want := range map[uint16][4]bool{tls.VersionTLS13: {false, true, true, false}, tls.VersionTLS12: {false, true, false, false}} {
		browser := &tls.Config{InsecureSkipVerify: true, ServerName: "shop", MaxVersion: version, ClientSessionCache: tls.NewLRUClientSessionCache(1)}
		var resumed [4]bool
		for i, s := range []*Server{first, first, second, stranger} {
			conn := tls.Client(call(t, s, "").TCPConn, browser)
			io.WriteString(conn, get)
			expectAnswer(t, bufio.NewReader(conn))
			resumed[i] = conn.ConnectionState().DidResume
		}
		if resumed != want {
			t.Errorf("with %s these resumed: %v; want %v", tls.VersionName(version), resumed, want)
		}
	}
}

func TestATicketOutlastsARotationButNotItsKeys(t *testing.T) {
	sessions := make(chan *tls.SessionState, 1)
	s := serve(t, echo, func(s *Server) {
		s.tls = serveTLS(t).tls.Clone()
		s.tls.WrapSession = func(_ tls.ConnectionState, session *tls.SessionState) ([]byte, error) {
			sessions <- session
			return []byte("ticket"), nil
		}
	})
	go tls.Client(call(t, s, "").TCPConn, &tls.Config{InsecureSkipVerify: true, ClientSessionCache: tls.NewLRUClientSessionCache(1)}).Handshake()
	keys, sealed := &ticketKeys{secret: []byte("ours")}, time.Unix(1e9, 0)
	ticket, err := keys.at(sealed).EncryptTicket(tls.ConnectionState{}, <-sessions)
	if err != nil {
		t.Fatal(err)
	}
	for periods, opens := range map[time.Duration]bool{-2: false, -1: true, 0: true, 1: true, ticketPeriods: true, ticketPeriods + 1: false} {
		if session, _ := keys.at(sealed.Add(periods*ticketPeriod)).DecryptTicket(ticket, tls.ConnectionState{}); (session != nil) != opens {
			t.Errorf("after %d periods, it opens: %v", periods, !opens)
		}
	}
}
