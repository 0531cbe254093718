package egress

import "bytes"

// PostgreSQL and MySQL count a connection until its statement ends, which matters to connection_limits; see carry.
// Their first bytes are all that the relay knows of any protocol.

// mySQLGreeting follows the first byte of a host's first packet: the rest of its length, its number and the protocol's version.
const mySQLGreeting = "\x00\x00\x00\x0a"

func greetsAsMySQL(data []byte) bool {
	return len(data) > 0 && bytes.HasPrefix(data[1:], []byte(mySQLGreeting))
}

func beginsPostgres(data []byte) bool {
	return len(data) >= 8 && data[0] == 0 && data[1] == 0 && (data[4] == 4 || data[4] == 0 && data[5] == 3)
}

// offersPostgres reports whether data is the hello of a client that begins with TLS, as PostgreSQL 17 allows.
// That must name it, and nothing else, by ALPN.
func offersPostgres(data []byte) bool {
	return data[0] == tlsHandshake && bytes.Contains(data, []byte("\x00\x10\x00\x0d\x00\x0b\x0apostgresql"))
}
