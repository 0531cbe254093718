package egress

import (
	"bytes"
	"encoding/binary"
	"regexp"
	"strings"
)

// An Effect is what the bytes of a call show it to do.
type Effect int

const (
	Upkeep Effect = iota // it opens or checks a connection, or subscribes
	Read
	Write  // or anything else that can be read, and is not known to be harmless
	Hidden // it is encrypted, or waits for the host to speak first
)

var (
	tlsRecord       = regexp.MustCompile(`^[\x14-\x17]\x03`)
	httpRead        = regexp.MustCompile(`^(GET|HEAD|OPTIONS) `)
	postgresMessage = regexp.MustCompile(`^[QPBCDEHSXp]\x00`)
	postgresWrite   = regexp.MustCompile(`(?i)\b(insert\s+into|update\s+\S+\s+(\S+\s+){0,2}set|delete\s+from|merge\s+into|truncate|call\s+\S+\s*\(|notify|pg_notify|nextval)\b`)
	// A statement that only calls a function with arguments may do anything.
	postgresCall  = regexp.MustCompile(`(?i)\bselect\s+[\w."]+\s*\([^)*][^)]*\)\s*;?\s*\x00`)
	postgresRead  = regexp.MustCompile(`(?is)\bselect\s+([^1\s]|1[^;\x00])|\b(table|copy)\s|^B`)
	agentsQuery   = regexp.MustCompile(`/\* forktree \*/[^\x00]*`) // it asks what the session holds
	postgresSet   = regexp.MustCompile(`(?i)\b(select\s+(pg_catalog\.)?set_config)\s*\(`)
	postgresBind  = regexp.MustCompile(`^B\x00`)
	postgresClaim = regexp.MustCompile(`(?i)\bfor\s+update\b`)
	redisUpkeep   = regexp.MustCompile(`^(PING|AUTH|SELECT|CLIENT|QUIT|INFO|READONLY|HELLO|COMMAND|CLUSTER|MULTI|EXEC|[PS]?(UN)?SUBSCRIBE)$`)
	redisRead     = regexp.MustCompile(`^([HM]?GET|HMGET|HGETALL|GETRANGE|EXISTS|HEXISTS|TYPE|P?TTL|H?KEYS|HVALS|[HSZ]?SCAN|[HLX]LEN|STRLEN|[SZ]CARD|[LXZ](REV)?RANGE\w*|LINDEX|S(M?IS)?MEMBERS?|Z(SCORE|COUNT|RANK)|XREAD|JSON\.M?GET|TIME)$`)
)

// EffectOf takes what was sent on a connection, from the start of a message on.
func EffectOf(sent []byte) (effect Effect) {
	const offerBytes = 16 // of PostgreSQL's two requests for encryption
	switch {
	case len(sent) == 0, tlsRecord.Match(sent), beginsPostgres(sent) && sent[4] == 4 && len(sent) <= offerBytes:
		return Hidden
	case httpRead.MatchString(Subject(sent)):
		return Read
	case beginsPostgres(sent), postgresMessage.Match(sent):
		if sent = postgresText(sent); postgresWrite.Match(sent) || postgresCall.Match(sent) {
			return Write
		} else if postgresRead.Match(sent) {
			return Read
		}
		return Upkeep
	case redisCommand.Match(sent):
		commands, whole := redisStream{}, false
		commands.read(sent, func(start string) {
			const name = 2 // the line after its length
			switch command := append(strings.Split(strings.ToUpper(start), "\r\n"), "", "")[name]; {
			case redisRead.MatchString(command):
				effect = max(effect, Read)
			case !redisUpkeep.MatchString(command):
				effect = Write
			}
			whole = true
		})
		if whole {
			return effect
		}
	}
	return Write
}

// postgresText returns a client's messages without the agent's queries, and with zeros for their
// lengths. The last byte of a length may be a letter or a digit, which would join a statement's first word.
// set_config loses its opening bracket, and so is no call of a function: it changes only the session.
func postgresText(sent []byte) []byte {
	const lengthBytes = 4
	text := bytes.Clone(sent)
	for rest := text; len(rest) > lengthBytes; {
		if rest[0] != 0 { // a connection's first messages have no type
			rest = rest[1:]
		}
		length := int64(binary.BigEndian.Uint32(rest))
		if clear(rest[:lengthBytes]); length < lengthBytes {
			break
		}
		rest = rest[min(length, int64(len(rest))):]
	}
	return postgresSet.ReplaceAll(agentsQuery.ReplaceAll(text, nil), []byte("$1 "))
}

var (
	postgresTarget = regexp.MustCompile(`(?i)\b(insert\s+into|update|delete\s+from|merge\s+into|truncate(\s+table)?|call|notify)\s+[\w."]+|\bselect\s+[\w."]+\s*\(`)
	wordWithDigit  = regexp.MustCompile(`[\w-]*\d[\w-]*`)
)

// Statement names a write to PostgreSQL by its verb and table, and one to Redis by its command and
// key, without numbers or ids. It is empty for any other call.
func Statement(sent []byte) (name string) {
	switch {
	case EffectOf(sent) != Write:
	case beginsPostgres(sent), postgresMessage.Match(sent):
		name = string(postgresTarget.Find(postgresText(sent)))
	case redisCommand.Match(sent):
		var commands redisStream
		commands.read(sent, func(start string) {
			const command, key = 2, 4 // lines, each after its length
			lines := append(strings.Split(strings.ToUpper(start), "\r\n"), make([]string, key)...)
			if name == "" && !redisRead.MatchString(lines[command]) && !redisUpkeep.MatchString(lines[command]) {
				name = lines[command] + " " + lines[key]
			}
		})
	}
	return strings.Join(strings.Fields(strings.ToUpper(wordWithDigit.ReplaceAllString(name, ""))), " ")
}
