package pgpool

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"unicode"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/forktree/forktree/internal/abi"
)

// headerBytes is the length of a message's kind and size. The size counts its
// own four bytes.
const headerBytes = 5

// A stream finds the messages in bytes that arrive in any pieces, and keeps none.
type stream struct {
	header [headerBytes]byte
	have   int    // of the header
	left   uint32 // of the body
}

// scan calls ended with the kind and the last byte of each message that ends in data.
func (s *stream) scan(data []byte, ended func(kind, last byte)) {
	for len(data) > 0 {
		var n int
		if s.have < headerBytes {
			n = copy(s.header[s.have:], data)
			s.have += n
			s.left = binary.BigEndian.Uint32(s.header[1:]) - 4 // a false size leaves the stream inside a message
		} else {
			n = int(min(s.left, uint32(len(data))))
			s.left -= uint32(n)
		}
		if s.have == headerBytes && s.left == 0 {
			s.have = 0
			ended(s.header[0], data[n-1])
		}
		data = data[n:]
	}
}

// A sentStream follows what a guest says to the server.
type sentStream struct {
	stream
	asked   int  // messages that the server answers with ReadyForQuery
	unended bool // others have followed the last of them
}

func (s *sentStream) follow(data []byte) {
	s.scan(data, func(kind, _ byte) {
		switch kind {
		case 'Q', 'S': // Query, Sync
			s.asked++
			s.unended = false
		case 'd', 'c', 'f': // the parts of a COPY, which its Query covers
		default:
			s.unended = true
		}
	})
}

// A receivedStream follows what the server says to a guest.
type receivedStream struct {
	stream
	answered int  // ReadyForQuery messages
	status   byte // in the last of them
}

func (s *receivedStream) follow(data []byte) {
	s.scan(data, func(kind, last byte) {
		if kind == 'Z' {
			s.answered++
			s.status = last
		}
	})
}

func conditionAfter(sent sentStream, received receivedStream) condition {
	switch {
	case sent.have > 0 || received.have > 0 || sent.unended || sent.asked != received.answered:
		return inDoubt
	case sent.asked > 0 && received.status != outsideTx:
		return inTransaction
	default:
		return used
	}
}

func beginsTransaction(data []byte) bool {
	const begin = "begin"
	return len(data) > headerBytes+len(begin) && data[0] == 'Q' && bytes.EqualFold(data[headerBytes:][:len(begin)], []byte(begin))
}

// ping is the statement with which pgx checks a connection.
const ping = "-- ping"

// Describe says which database a payload for Do is for, and which statements
// and arguments it sends, one a line. Arguments that are not text are in hex.
// idle means that it does no more than open, check or give back a connection.
func Describe(payload []byte) (database string, sent []byte, idle bool) {
	call, err := abi.ParseSessionCall(payload)
	if err != nil {
		return "", nil, false
	}
	if call.Steps&abi.Send == 0 {
		return call.Database, nil, true
	}
	if pinging, _ := (&pgproto3.Query{String: ping}).Encode(nil); bytes.Equal(call.Data, pinging) {
		return call.Database, nil, true
	}
	messages := pgproto3.NewBackend(bytes.NewReader(call.Data), nil)
	messages.SetMaxBodyLen(len(call.Data))
	for {
		message, err := messages.Receive()
		if err != nil { // the end, or a message that goes on in the next call
			return call.Database, sent, false
		}
		switch message := message.(type) {
		case *pgproto3.Query:
			sent = append(append(sent, message.String...), '\n')
		case *pgproto3.Parse:
			sent = append(append(sent, message.Query...), '\n')
		case *pgproto3.Bind:
			for _, argument := range message.Parameters {
				if bytes.ContainsFunc(argument, notText) {
					argument = hex.AppendEncode(nil, argument)
				}
				sent = append(append(sent, argument...), '\n')
			}
		}
	}
}

func notText(r rune) bool {
	return r == unicode.ReplacementChar || unicode.IsControl(r) && !unicode.IsSpace(r)
}
