package egress

import (
	"bytes"
	"encoding/binary"
	"regexp"
	"strings"
)

// A Hold is something that a host keeps for a connection, and drops with it.
type Hold struct {
	Target string
	Kind   HoldKind
}

// A HoldKind reads as the object of a sentence.
type HoldKind string

const (
	Lock         HoldKind = "an advisory lock"
	Listen       HoldKind = "a LISTEN"
	Subscription HoldKind = "a subscription"
)

var (
	httpRequest = regexp.MustCompile(`^([A-Z]+ [^ ?]+)\S* HTTP/1\.`)
	httpStatus  = regexp.MustCompile(`^http/1\.\d (\d{3})`)
	// These say nothing of the data that was asked for.
	httpFailure = regexp.MustCompile(`^(5..|401|403|408|429)$`)
	// An error's SQLSTATE. Classes 22, 23 and P0 are about the data.
	postgresError = regexp.MustCompile(`(?s)S(?:ERROR|FATAL|PANIC)\x00(?:V[A-Z]+\x00)?C([0-9A-Z]{5})\x00M`)
	postgresReady = regexp.MustCompile(`Z\x00\x00\x00\x05[ITE]`)
	postgresData  = regexp.MustCompile(`^(22|23|P0)`)

	postgresHold   = regexp.MustCompile(`(?i)\bpg_(?:try_)?advisory_(lock|unlock|unlock_all)(?:_shared)?\s*\(|(?:^|;)\s*(listen\b|unlisten\s*\*|unlisten\b|discard all)`)
	redisSubscribe = regexp.MustCompile(`(?i)\*\d+\r\n\$\d+\r\n[ps]?subscribe\r\n`)
)

// Subject returns the method and path of the HTTP request that sent begins with, if any.
func Subject(sent []byte) string {
	if found := httpRequest.FindSubmatch(sent); found != nil {
		return string(found[1])
	}
	return ""
}

// A dialogue follows what can be read of one connection: HTTP/1, PostgreSQL and
// Redis, without TLS.
type dialogue struct {
	begun, postgres bool
	unread          int    // bytes of a PostgreSQL message that are still to come
	header          []byte // the start of one whose length has not all come
	querying        bool   // PostgreSQL has yet to say that it is ready again

	answer httpAnswer // to the latest HTTP request
	redis  *redisDialogue
	left   bool // the server has closed its side
	holds  map[HoldKind]int
}

func (d *dialogue) sent(data []byte) {
	if !d.begun {
		d.begun, d.postgres, d.holds = true, len(data) >= 8 && data[0] == 0 && data[1] == 0 && (data[4] == 4 || data[4] == 0 && data[5] == 3), map[HoldKind]int{}
		if redisCommand.Match(data) {
			d.redis = &redisDialogue{}
		}
	}
	if d.postgres {
		d.sentToPostgres(data)
	} else if d.redis != nil {
		if d.redis.sent(data); redisSubscribe.Match(data) {
			d.holds[Subscription] = 1
		}
	} else if subject := Subject(data); subject != "" {
		d.answer = httpAnswer{subject: subject, stage: inHeader}
	}
}

// sentToPostgres reads as much of each statement as came with its header.
func (d *dialogue) sentToPostgres(data []byte) {
	const headerBytes = 5
	data, d.header = append(d.header, data...), nil
	for d.unread < len(data) {
		if data, d.unread = data[d.unread:], 0; len(data) < headerBytes {
			d.header = bytes.Clone(data)
			return
		}
		switch kind := data[0]; {
		case kind == tlsHandshake:
			d.postgres = false
			return
		case kind == 0: // the first messages have no type
			d.unread = max(int(binary.BigEndian.Uint32(data)), headerBytes)
		default:
			d.unread = max(1+int(binary.BigEndian.Uint32(data[1:])), headerBytes)
			text := data[headerBytes:min(d.unread, len(data))]
			d.querying = d.querying || kind == 'Q' || kind == 'S'
			if kind == 'P' {
				_, text, _ = bytes.Cut(text, []byte{0}) // after its name
			}
			if kind == 'P' || kind == 'Q' {
				d.statement(text)
			}
		}
	}
	d.unread -= len(data)
}

func (d *dialogue) statement(text []byte) {
	for _, found := range postgresHold.FindAllSubmatch(text, -1) {
		switch strings.ToLower(string(found[1]) + string(found[2])) {
		case "lock":
			d.holds[Lock]++
		case "unlock":
			d.holds[Lock] = max(d.holds[Lock]-1, 0)
		case "unlock_all":
			d.holds[Lock] = 0
		case "listen":
			d.holds[Listen]++
		case "unlisten":
			d.holds[Listen] = max(d.holds[Listen]-1, 0)
		case "discard all":
			clear(d.holds)
		default:
			d.holds[Listen] = 0
		}
	}
}

// A reporter is told how a call ended. An empty failure is a success.
type reporter func(subject, failure string)

const postgresSubject, postgresReadyBytes = "a statement", 6

func (d *dialogue) received(data []byte, report reporter) {
	switch {
	case d.postgres:
		if found := postgresError.FindSubmatch(data); found != nil && !postgresData.Match(found[1]) {
			report(postgresSubject, "was answered with SQLSTATE "+string(found[1]))
		}
		d.querying = d.querying && !postgresReady.Match(data[max(len(data)-postgresReadyBytes, 0):])
	case d.redis != nil:
		d.redis.received(data, report)
	case !d.answer.read(data):
	case httpFailure.MatchString(d.answer.status):
		report(d.answer.subject, "was answered with "+d.answer.status)
	default:
		report(d.answer.subject, "")
	}
}

// hostEnded reports the call that the end of the host's side leaves unfinished.
func (d *dialogue) hostEnded(clean bool, report reporter) {
	const none = "got no answer"
	switch {
	case d.answer.stage == inHeader:
		report(d.answer.subject, none)
	case d.left: // it may not have wanted the rest
	case d.answer.partial(), d.answer.stage == untilClosed && !clean:
		report(d.answer.subject, "got only a part of its answer")
	case d.querying:
		report(postgresSubject, none)
	case d.redis != nil && len(d.redis.waiting) > 0:
		report(d.redis.waiting[0], none)
	}
}
