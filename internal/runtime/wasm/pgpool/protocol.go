package pgpool

import (
	"bytes"
	"encoding/hex"
	"unicode"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/abi/sqltext"
)

// A sentStream follows what a guest says to the server.
type sentStream struct {
	abi.Stream
	asked   int  // messages that the server answers with ReadyForQuery
	unended bool // others have followed the last of them
}

func (s *sentStream) follow(data []byte) {
	s.Scan(data, func(kind, _ byte) {
		if endsTurn(kind) {
			s.asked++
			s.unended = false
		} else if !isCopyPart(kind) { // which its Query covers
			s.unended = true
		}
	})
}

// endsTurn is so of Query, Sync and FunctionCall.
func endsTurn(kind byte) bool { return kind == 'Q' || kind == 'S' || kind == 'F' }

func isCopyPart(kind byte) bool { return kind == 'd' || kind == 'c' || kind == 'f' }

// A receivedStream follows what the server says to a guest.
type receivedStream struct {
	abi.Stream
	answered int  // ReadyForQuery messages
	status   byte // in the last of them
}

func (s *receivedStream) follow(data []byte) {
	s.Scan(data, func(kind, last byte) {
		if kind == 'Z' {
			s.answered++
			s.status = last
		}
	})
}

func (s *receivedStream) inTransaction() bool { return s.answered > 0 && s.status != outsideTx }

func conditionAfter(sent sentStream, received receivedStream) condition {
	switch {
	case sent.InMessage() || received.InMessage() || sent.unended || sent.asked != received.answered:
		return inDoubt
	case received.inTransaction():
		return inTransaction
	default:
		return used
	}
}

// firstCommand looks only at a Query, which is how pgx sends a statement with no arguments.
func firstCommand(data []byte) sqltext.Command {
	if bytes.HasPrefix(data, []byte("Q")) {
		if found := sqltext.Commands(string(field(data, 0))); len(found) > 0 {
			return found[0]
		}
	}
	return sqltext.Other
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
