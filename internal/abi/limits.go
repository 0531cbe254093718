package abi

import (
	"encoding/binary"
	"encoding/hex"
)

// LimitsHeader is on an outbound call whose connection must keep to Limits. The node does not pass it on.
const LimitsHeader = "Forktree-Limits"

// Limits are what a function asks of a connection beyond the node's own rules. A zero asks nothing.
type Limits struct {
	DialMillis, HandshakeMillis uint16
	MinVersion, MaxVersion      uint16 // of TLS
	CipherSuites, Curves        []uint16
}

// String is the header's value: 16-bit numbers in hexadecimal, with the number of cipher suites before the lists.
func (l Limits) String() string {
	var b []byte
	for _, list := range [][]uint16{{l.DialMillis, l.HandshakeMillis, l.MinVersion, l.MaxVersion, uint16(len(l.CipherSuites))}, l.CipherSuites, l.Curves} {
		for _, n := range list {
			b = binary.BigEndian.AppendUint16(b, n)
		}
	}
	return hex.EncodeToString(b)
}

// ParseLimits reports whether the value is one that String gives.
func ParseLimits(value string) (Limits, bool) {
	const fixed, most = 5, 128
	b, err := hex.DecodeString(value)
	if err != nil || len(b) < 2*fixed || len(b) > 2*most {
		return Limits{}, false
	}
	var n []uint16
	for ; len(b) >= 2; b = b[2:] {
		n = append(n, binary.BigEndian.Uint16(b))
	}
	end := fixed + int(n[fixed-1])
	if end > len(n) {
		return Limits{}, false
	}
	return Limits{n[0], n[1], n[2], n[3], n[fixed:end], n[end:]}, true
}
