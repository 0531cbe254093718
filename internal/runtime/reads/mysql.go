package reads

import (
	"encoding/binary"
	"regexp"
)

const (
	mysqlHeaderBytes = 4 // a length, and a number that is 0 where an exchange begins
	// How a database's packets begin. No row begins as an error does.
	mysqlOK, mysqlEnd, mysqlError = 0x00, 0xfe, 0xff
	// The commands that get no answer.
	mysqlQuit, mysqlLongData, mysqlCloseStatement = 0x01, 0x18, 0x19
	// What a client may ask for as it logs in.
	mysqlTLS, mysqlCompressed = 1 << 11, 1<<5 | 1<<26
)

// mysqlGreeting begins the first packet of MySQL or MariaDB, after the low byte of its length.
var mysqlGreeting = regexp.MustCompile("^\x00\x00\x00\n[0-9]")

// greetsAsMySQL is also true of a database that refuses the connection.
func greetsAsMySQL(first []byte) bool {
	return len(first) > mysqlHeaderBytes && (mysqlGreeting.Match(first[1:]) || string(first[1:5]) == "\x00\x00\x00\xff")
}

// mysql finds the outcomes of statements in a session of MySQL or MariaDB.
type mysql struct {
	of                *Conversation
	commands, answers frames

	spoke    bool // the client has
	loggedIn bool
	fresh    bool // the next packet begins an answer
	rows     bool // the answer is a result
	open     bool // more of it is due
}

func newMySQL(of *Conversation) *mysql {
	packets := frames{headerBytes: mysqlHeaderBytes, bodyBytes: mysqlLength, kept: 3}
	return &mysql{of: of, commands: packets, answers: packets}
}

func mysqlLength(header []byte) int { return int(binary.LittleEndian.Uint32(header) & (1<<24 - 1)) }

func (m *mysql) sent(data []byte) {
	if !m.spoke && len(data) >= mysqlHeaderBytes+4 {
		switch wishes := binary.LittleEndian.Uint32(data[mysqlHeaderBytes:]); {
		case wishes&mysqlTLS != 0:
			m.of.protocol = newTLS(m.of)
			m.of.protocol.sent(data[min(len(data), mysqlHeaderBytes+mysqlLength(data)):])
			return
		case wishes&mysqlCompressed != 0:
			m.of.protocol = &opaque{of: m.of}
			return
		}
		m.open = true
	}
	m.spoke = true
	m.commands.scan(data, func(packet []byte) {
		if packet[3] != 0 || len(packet) == mysqlHeaderBytes {
			return
		}
		if command := packet[mysqlHeaderBytes]; command != mysqlQuit && command != mysqlLongData && command != mysqlCloseStatement {
			m.fresh, m.open = true, true
		}
	})
}

func (m *mysql) received(data []byte) {
	m.answers.scan(data, func(packet []byte) {
		if body := packet[mysqlHeaderBytes:]; len(body) > 0 {
			m.answered(body)
		}
		// A packet of the greatest length goes on in the next, whose first bytes may be anything.
		if m.answers.kept = m.commands.kept; mysqlLength(packet) == 1<<24-1 {
			m.answers.kept = 0
		}
	})
}

func (m *mysql) answered(body []byte) {
	switch {
	case body[0] == mysqlError && len(body) == 3:
		m.of.note(ofMySQLError(int(binary.LittleEndian.Uint16(body[1:]))))
		m.fresh, m.rows, m.open = false, false, false
	case !m.loggedIn:
		if body[0] == mysqlOK {
			m.loggedIn, m.open = true, m.fresh
		}
	case m.fresh:
		m.of.note(Answered)
		m.fresh, m.rows, m.open = false, body[0] != mysqlOK, body[0] != mysqlOK && body[0] != mysqlEnd
	case m.rows:
		m.open = body[0] != mysqlEnd
	}
}

func (m *mysql) end(open Outcome) {
	if m.open || m.answers.midway() {
		m.of.note(open)
	}
}
