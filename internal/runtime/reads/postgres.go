package reads

import (
	"bytes"
	"regexp"

	"github.com/forktree/forktree/internal/abi"
)

const (
	postgresTLSRequest = "\x00\x00\x00\x08\x04\xd2\x16\x2f"
	postgresTerminate  = "X\x00\x00\x00\x04"
	// keptBytes of a message reach an error's code, which follows its severity.
	keptBytes = 128
)

var sqlState = regexp.MustCompile("(?:^|\x00)C([0-9A-Z]{5})\x00")

// Postgres finds the outcomes of statements in what PostgreSQL says on one session. Only Note needs a value.
type Postgres struct {
	Note func(Outcome)

	stream  abi.Stream
	message []byte // its beginning
	asked   bool
}

// Write takes the next bytes from the database, and never fails.
func (p *Postgres) Write(data []byte) (int, error) {
	p.received(data)
	return len(data), nil
}

func (p *Postgres) received(data []byte) {
	for len(data) > 0 {
		piece := data[:min(len(data), p.stream.Expected())]
		data = data[len(piece):]
		p.message = append(p.message, piece[:min(len(piece), keptBytes-len(p.message))]...)
		p.stream.Scan(piece, p.ended)
	}
}

func (p *Postgres) ended(kind, _ byte) {
	switch kind {
	case 'C': // CommandComplete
		p.Note(Answered)
	case 'E': // ErrorResponse
		if code := sqlState.FindSubmatch(p.message[abi.MessageHeaderBytes:]); code != nil {
			p.Note(OfSQLState(string(code[1])))
		} else {
			p.Note(Unanswered)
		}
	case 'Z': // ReadyForQuery
		p.asked = false
	}
	p.message = p.message[:0]
}

func (p *Postgres) sent(data []byte) {
	p.asked = p.asked || !bytes.Equal(data, []byte(postgresTerminate))
}

func (p *Postgres) end(open Outcome) {
	if p.asked {
		p.Note(open)
	}
}

// A postgresOffer is a client's offer of TLS. What the client sends after the answer shows how they go on.
type postgresOffer struct{ of *Conversation }

func (*postgresOffer) sent([]byte)        {}
func (o *postgresOffer) received([]byte)  { o.of.protocol = nil }
func (o *postgresOffer) end(open Outcome) { o.of.note(open) }
