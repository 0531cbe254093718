package egress

import (
	"bytes"
	"regexp"
	"slices"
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

// A Protocol is what a connection's first bytes show it to speak.
type Protocol int

const (
	Unknown Protocol = iota
	HTTP
	Postgres
	Redis
	MySQL // it is known, but not read
)

var (
	httpRequest = regexp.MustCompile(`^([A-Z]+ [^ ?]+)(\S*) HTTP/1\.`)
	httpStatus  = regexp.MustCompile(`^http/1\.\d (\d{3})`)
	// These say nothing of the data that was asked for.
	httpFailure = regexp.MustCompile(`^(5..|401|403|408|429)$`)

	redisSubscribe = regexp.MustCompile(`(?i)\*\d+\r\n\$\d+\r\n[ps]?subscribe\r\n`)
	// No data is lost with the answer to one of these, or it may rightly never come.
	redisUnhurried = regexp.MustCompile(`^(B[LRZ]M?POP|BLMOVE|XREAD|WAIT|QUIT)`)
)

// mySQLGreeting follows the first byte of a host's first packet: the rest of its length, its number and the protocol's version.
const mySQLGreeting = "\x00\x00\x00\x0a"

func greetsAsMySQL(data []byte) bool {
	return len(data) > 0 && bytes.HasPrefix(data[1:], []byte(mySQLGreeting))
}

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
	begun    bool
	protocol Protocol
	tls      bool   // from the first byte on
	greeting []byte // the start of what the host said before the server spoke

	answer   httpAnswer // to the latest HTTP request
	query    string     // of that request
	postgres *postgresDialogue
	redis    *redisDialogue
	left     bool // the server has closed its side
	holds    map[HoldKind]int
}

func (d *dialogue) begin(data []byte) {
	d.begun, d.tls, d.holds = true, data[0] == tlsHandshake, map[HoldKind]int{}
	switch {
	case d.protocol == MySQL:
	case beginsPostgres(data):
		d.protocol, d.postgres = Postgres, &postgresDialogue{prepared: map[string]string{}}
	case offersPostgres(data):
		d.protocol = Postgres
	case redisCommand.Match(data):
		d.protocol, d.redis = Redis, &redisDialogue{}
	case Subject(data) != "", d.tls && (bytes.Contains(data, []byte("\x08http/1.1")) || bytes.Contains(data, []byte("\x00\x03\x02h2"))): // its ALPN
		d.protocol = HTTP
	}
}

// unread reports whether the outcomes of its calls cannot be told.
func (d *dialogue) unread() bool {
	return d.protocol == Unknown || d.protocol == MySQL || d.tls || d.postgres != nil && d.postgres.encrypted
}

func (d *dialogue) sent(data []byte) {
	if !d.begun {
		d.begin(data)
	}
	if d.postgres != nil {
		d.postgres.sent(data, d.holds)
	} else if d.redis != nil {
		if d.redis.sent(data); redisSubscribe.Match(data) {
			d.holds[Subscription] = 1
		}
	} else if found := httpRequest.FindSubmatch(data); found != nil {
		d.answer, d.query = httpAnswer{subject: string(found[1]), stage: inHeader}, string(found[2])
	}
}

// A reporter is told how a call ended. An empty failure is a success.
type reporter func(subject, failure string)

func (d *dialogue) received(data []byte, report reporter) {
	if missing := 1 + len(mySQLGreeting) - len(d.greeting); !d.begun && missing > 0 {
		if d.greeting = append(d.greeting, data[:min(len(data), missing)]...); greetsAsMySQL(d.greeting) {
			d.protocol = MySQL
		}
	}
	switch {
	case d.postgres != nil:
		d.postgres.received(data, report)
	case d.redis != nil:
		d.redis.received(data, report)
	case !d.answer.read(data):
	case httpFailure.MatchString(d.answer.status):
		report(d.answer.subject, "was answered with "+d.answer.status)
	default:
		report(d.answer.subject, "")
	}
}

// blocks reports whether the server waits in Redis for something to happen.
func (d *dialogue) blocks() bool {
	return d.redis != nil && slices.ContainsFunc(d.redis.waiting, redisUnhurried.MatchString)
}

// hostEnded reports the call that the end of the host's side leaves unfinished.
func (d *dialogue) hostEnded(clean bool, report reporter) {
	const none = "got no answer"
	switch {
	case d.answer.stage == inHeader:
		report(d.answer.subject, none)
	case d.postgres != nil && len(d.postgres.waiting) > 0 && !d.postgres.failed:
		report(d.postgres.waiting[0], none)
	case d.redis != nil && len(d.redis.waiting) > 0 && !(d.left && d.blocks()):
		report(d.redis.waiting[0], none)
	case d.left: // it may not have wanted the rest
	case d.answer.partial(), d.answer.stage == untilClosed && !clean:
		report(d.answer.subject, "got only a part of its answer")
	}
}
