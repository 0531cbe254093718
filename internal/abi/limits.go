package abi

import (
	"encoding/binary"
	"encoding/hex"
	"strings"
)

// LimitsHeader is on an outbound call whose connection must keep to Limits. The node does not pass it on.
const LimitsHeader = "Forktree-Limits"

// RenewMark comes before an outbound call that, like those with the same Limits after it, must use no connection
// that is open already. No request begins so. It is no header, since calls are compared to tell a routine from work.
const RenewMark = "\xff\xff\xff\xff"

// Limits are what a function asks of a connection beyond the node's own rules. A zero asks nothing.
type Limits struct {
	DialMillis, HandshakeMillis uint16
	MinVersion, MaxVersion      uint16 // of TLS
	CipherSuites, Curves        []uint16

	Protocols   uint16 // a sum of HTTP1, HTTP2 and UnencryptedHTTP2
	IdleTenths  uint16 // of a second
	HeaderBytes uint16 // of a response

	// These are about one call, and not about the connections that it shares.
	Flags   uint16 // a sum of the flags below
	Resends uint16 // after a kept connection has broken; zero is net/http's usual two
}

// The protocols that a connection may speak, as in http.Protocols.
const (
	HTTP1 = 1 << iota
	HTTP2
	UnencryptedHTTP2
)

// The flags of a call.
const (
	SingleUse  = 1 << iota // its connection carries no other
	NoRewind               // its body is sent once at most
	NoFragment             // a "#" is part of its query
	// AskProtocol sends nothing. The answer's body is one byte, HTTP1 or HTTP2, and comes once
	// another call with the same Limits has a connection to the same https host.
	AskProtocol
)

func (l *Limits) later() []*uint16 {
	return []*uint16{&l.Protocols, &l.IdleTenths, &l.HeaderBytes, &l.Flags, &l.Resends}
}

// String is the header's value: 16-bit numbers in hexadecimal, with the number of cipher suites before the lists.
// The fields after the lists follow a dot, unless all are zero. Limits that ask nothing are "".
func (l Limits) String() string {
	var first, later []byte
	for _, list := range [][]uint16{{l.DialMillis, l.HandshakeMillis, l.MinVersion, l.MaxVersion, uint16(len(l.CipherSuites))}, l.CipherSuites, l.Curves} {
		for _, n := range list {
			first = binary.BigEndian.AppendUint16(first, n)
		}
	}
	for _, n := range l.later() {
		later = binary.BigEndian.AppendUint16(later, *n)
	}
	switch {
	case strings.Trim(string(later), "\x00") != "":
		return hex.EncodeToString(first) + "." + hex.EncodeToString(later)
	case strings.Trim(string(first), "\x00") != "":
		return hex.EncodeToString(first)
	}
	return ""
}

// ParseLimits reports whether the value is one that String gives.
func ParseLimits(value string) (Limits, bool) {
	const fixed, most = 5, 128
	if value == "" {
		return Limits{}, true
	}
	first, rest, hasLater := strings.Cut(value, ".")
	n := numbers(first)
	if len(n) < fixed || len(n) > most || fixed+int(n[fixed-1]) > len(n) {
		return Limits{}, false
	}
	end := fixed + int(n[fixed-1])
	l := Limits{DialMillis: n[0], HandshakeMillis: n[1], MinVersion: n[2], MaxVersion: n[3], CipherSuites: n[fixed:end], Curves: n[end:]}
	later, fields := numbers(rest), l.later()
	if hasLater && len(later) != len(fields) {
		return Limits{}, false
	}
	for i, number := range later {
		*fields[i] = number
	}
	return l, true
}

// numbers returns none if the text is not hexadecimal.
func numbers(text string) (n []uint16) {
	b, err := hex.DecodeString(text)
	for ; err == nil && len(b) >= 2; b = b[2:] {
		n = append(n, binary.BigEndian.Uint16(b))
	}
	return n
}
