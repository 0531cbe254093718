package gateway

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"sync/atomic"
	"time"
)

// A key seals tickets for ticketPeriod, and opens them for ticketPeriods more. It opens them one period early too, since clocks differ.
const ticketPeriod, ticketPeriods = 6 * time.Hour, 4

// ShareSessions lets a client resume a session of TLS 1.3 at any server that has the same secret. Call it after UseTLS, and before Serve.
//
// A ticket of TLS 1.2 travels in the clear and holds its session's keys, so whoever got the secret could read
// all such traffic that was ever recorded. Those tickets keep the server's own keys, which are random and soon forgotten.
func (s *Server) ShareSessions(secret []byte) {
	shared, own := &ticketKeys{secret: secret}, &tls.Config{}
	keysFor := func(state tls.ConnectionState) *tls.Config {
		if state.Version < tls.VersionTLS13 {
			return own
		}
		return shared.at(time.Now())
	}
	s.tls.WrapSession = func(state tls.ConnectionState, session *tls.SessionState) ([]byte, error) {
		return keysFor(state).EncryptTicket(state, session)
	}
	s.tls.UnwrapSession = func(ticket []byte, state tls.ConnectionState) (*tls.SessionState, error) {
		return keysFor(state).DecryptTicket(ticket, state)
	}
}

// ticketKeys follow from a secret and the time, so that nodes agree on them without a word.
type ticketKeys struct {
	secret  []byte
	current atomic.Pointer[periodKeys]
}

type periodKeys struct {
	period int64
	holder tls.Config
}

func (t *ticketKeys) at(now time.Time) *tls.Config {
	period := now.Unix() / int64(ticketPeriod/time.Second)
	if keys := t.current.Load(); keys != nil && keys.period == period {
		return &keys.holder
	}
	all := [][32]byte{t.keyOf(period), t.keyOf(period + 1)} // the first seals
	for back := range int64(ticketPeriods) {
		all = append(all, t.keyOf(period-1-back))
	}
	keys := &periodKeys{period: period}
	keys.holder.SetSessionTicketKeys(all)
	t.current.Store(keys)
	return &keys.holder
}

func (t *ticketKeys) keyOf(period int64) [32]byte {
	mac := hmac.New(sha256.New, t.secret)
	mac.Write(binary.BigEndian.AppendUint64(nil, uint64(period)))
	return [32]byte(mac.Sum(nil))
}
