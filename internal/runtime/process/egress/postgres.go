package egress

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"regexp"
	"strings"
)

const (
	// postgresLogin is the subject of the first exchange, and of an error that answers nothing.
	postgresLogin = "a login"
	// postgresStatement begins the subject of one whose text is known.
	postgresStatement = "the statement "
	// maxStatementBytes is how much is read of a message, and maxPrepared how many names are kept.
	maxStatementBytes, maxPrepared = 4096, 1024
)

var (
	// An error's SQLSTATE. Classes 22, 23 and P0 are about the data.
	postgresState = regexp.MustCompile(`\x00C([0-9A-Z]{5})\x00`)
	postgresData  = regexp.MustCompile(`^(22|23|P0)`)
	// A retry may differ in these from the statement that failed.
	postgresValue = regexp.MustCompile(`'[^']*'|\b\d+\b`)
	postgresHold  = regexp.MustCompile(`(?i)\bpg_(?:try_)?advisory_(lock|unlock|unlock_all)(?:_shared)?\s*\(|(?:^|;)\s*(listen\b|unlisten\s*\*|unlisten\b|discard all)`)
)

func beginsPostgres(data []byte) bool {
	return len(data) >= 8 && data[0] == 0 && data[1] == 0 && (data[4] == 4 || data[4] == 0 && data[5] == 3)
}

// offersPostgres reports whether data is the hello of a client that begins with TLS, as PostgreSQL 17 allows. That must name it, and nothing else, by ALPN.
func offersPostgres(data []byte) bool {
	return data[0] == tlsHandshake && bytes.Contains(data, []byte("\x00\x10\x00\x0d\x00\x0b\x0apostgresql"))
}

// A postgresStream splits one direction into messages.
type postgresStream struct {
	start []byte // of the present message
	taken int    // bytes of it so far
}

// read gives each message's type, which is 0 for a client's first ones, and the start of its body.
func (p *postgresStream) read(data []byte, each func(kind byte, body []byte)) {
	const headerBytes = 5
	size := func() int {
		switch {
		case p.taken < headerBytes:
			return headerBytes
		case p.start[0] == 0:
			return max(int(binary.BigEndian.Uint32(p.start)), headerBytes)
		}
		return max(1+int(binary.BigEndian.Uint32(p.start[1:])), headerBytes)
	}
	for len(data) > 0 {
		n := min(size()-p.taken, len(data))
		p.start = append(p.start, data[:min(n, maxStatementBytes-len(p.start))]...)
		if p.taken, data = p.taken+n, data[n:]; p.taken == size() {
			each(p.start[0], p.start[headerBytes:])
			p.start, p.taken = p.start[:0], 0
		}
	}
}

// A postgresDialogue pairs each ReadyForQuery with the statements that it ends.
type postgresDialogue struct {
	commands, replies postgresStream
	offered           bool // the client has asked for encryption, which one byte answers
	encrypted         bool

	prepared map[string]string // subjects, by their statements' names
	batch    string            // the subject of the messages since the last Sync
	waiting  []string          // subjects
	failed   bool              // the first of those has had an error
}

func (p *postgresDialogue) sent(data []byte, holds map[HoldKind]int) {
	if p.encrypted = p.encrypted || p.commands.taken == 0 && data[0] == tlsHandshake; p.encrypted {
		return
	}
	await := func(subject string) {
		if len(p.waiting) < maxCommands {
			p.waiting = append(p.waiting, subject)
		}
	}
	p.commands.read(data, func(kind byte, body []byte) {
		first, rest, _ := bytes.Cut(body, []byte{0})
		second, _, _ := bytes.Cut(rest, []byte{0})
		switch kind {
		case 0:
			if p.offered = len(body) > 0 && body[0] != 3; !p.offered { // the rest of the protocol's version
				await(postgresLogin)
			}
		case 'Q':
			await(noteStatement(first, holds))
		case 'P':
			if p.batch = noteStatement(second, holds); len(p.prepared) < maxPrepared {
				p.prepared[string(first)] = p.batch
			}
		case 'B':
			p.batch = p.prepared[string(second)]
		case 'S':
			await(cmp.Or(p.batch, "a statement"))
			p.batch = ""
		}
	})
}

// noteStatement counts what a statement takes and releases, and returns its subject.
func noteStatement(text []byte, holds map[HoldKind]int) string {
	for _, found := range postgresHold.FindAllSubmatch(text, -1) {
		switch strings.ToLower(string(found[1]) + string(found[2])) {
		case "lock":
			holds[Lock]++
		case "unlock":
			holds[Lock] = max(holds[Lock]-1, 0)
		case "unlock_all":
			holds[Lock] = 0
		case "listen":
			holds[Listen]++
		case "unlisten":
			holds[Listen] = max(holds[Listen]-1, 0)
		case "discard all":
			clear(holds)
		default:
			holds[Listen] = 0
		}
	}
	return postgresStatement + string(appendBounded(nil, postgresValue.ReplaceAll(text, nil)))
}

func (p *postgresDialogue) received(data []byte, report reporter) {
	if p.offered {
		p.offered, p.encrypted, data = false, data[0] != 'N', data[1:]
	}
	if p.encrypted {
		return
	}
	p.replies.read(data, func(kind byte, body []byte) {
		subject := postgresLogin
		if len(p.waiting) > 0 {
			subject = p.waiting[0]
		}
		switch kind {
		case 'E':
			if found := postgresState.FindSubmatch(body); found != nil && !postgresData.Match(found[1]) {
				p.failed = true
				report(subject, "was answered with SQLSTATE "+string(found[1]))
			}
		case 'Z':
			if !p.failed {
				report(subject, "")
			}
			p.failed, p.waiting = false, p.waiting[min(len(p.waiting), 1):]
		}
	})
}
