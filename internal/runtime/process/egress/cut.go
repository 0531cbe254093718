package egress

import (
	"crypto/sha256"
	"encoding/hex"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"
)

// maxKinds bounds those of which a session knows that they have succeeded.
const maxKinds = 4096

// pollTime is how long a host must hold a call for that to count as a long poll.
const pollTime = 4 * time.Second

// A Kind is the same for readable calls that differ only in their numbers, queries and bodies.
type Kind struct {
	Target string
	Digest string // a path may hold a secret
	Effect Effect
	Exact  string `json:",omitempty"` // a digest with its numbers and query, if the kind is that of such calls alone
}

var digits, login = regexp.MustCompile(`\d+`), regexp.MustCompile(`^(AUTH |HELLO |` + postgresLogin + `$)`)

func (c call) kind() Kind {
	return Kind{Target: c.target, Digest: digest(digits.ReplaceAllString(c.subject, "")), Effect: c.effect()}
}

func (c call) exactKind(query string) Kind {
	kind := c.kind()
	kind.Exact = digest(c.subject + query)
	return kind
}

func digest(text string) string {
	sum := sha256.Sum256([]byte(text))
	return hex.EncodeToString(sum[:8])
}

// kinds returns both of a call on the connection that is open, or is its latest. It needs the lock.
func (c *connection) kinds(subject string) []Kind {
	made := call{c.target, subject}
	return []Kind{made.kind(), made.exactKind(c.dialogue.query)}
}

func (c call) effect() Effect {
	statement, isSQL := strings.CutPrefix(c.subject, postgresStatement)
	switch command, _, _ := strings.Cut(c.subject, " "); {
	case isSQL && strings.EqualFold(strings.Trim(statement, " ;"), "select"): // its 1 has been left out
		return Upkeep
	case isSQL && postgresCall.MatchString(statement+"\x00") && !agentsQuery.MatchString(statement): // set_config too, as snapshots have stored it
		return Write
	case isSQL:
		return EffectOf([]byte("Q\x00\x00\x00\x00" + statement + "\x00"))
	case httpRead.MatchString(c.subject), redisRead.MatchString(command):
		return Read
	case redisUpkeep.MatchString(command), command != strings.ToUpper(command): // as a login is
		return Upkeep
	}
	return Write
}

// KindsOf takes what was sent on a connection from its start.
func KindsOf(target string, sent []byte) (kinds []Kind) {
	var d dialogue
	if len(sent) > 0 {
		d.sent(sent)
	}
	for _, subject := range d.waiting() {
		made := call{target, subject}
		kinds = append(kinds, made.exactKind(d.query), made.kind())
	}
	return kinds
}

// Succeeded returns the kinds of which a call did before EndStart.
func (s *Session) Succeeded() map[Kind]bool {
	s.outcomes.mu.Lock()
	defer s.outcomes.mu.Unlock()
	kinds := maps.Clone(s.outcomes.succeeded)
	maps.Copy(kinds, s.outcomes.exact)
	return kinds
}

func (o *outcomes) noteExact(c call, query string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if c.subject != "" && !o.over.Load() && len(o.exact) < maxKinds {
		o.exact[c.exactKind(query)] = true
	}
}

func (o *outcomes) noteNews(c call) {
	if c.subject != "" && c.effect() != Upkeep {
		o.mu.Lock()
		defer o.mu.Unlock()
		o.news[c.target] = true
	}
}

// OnlyPolled reports whether a host has held each call that it has answered, and then sent no body, as it does a long poll with no news.
func (s *Session) OnlyPolled(target string) bool {
	s.outcomes.mu.Lock()
	defer s.outcomes.mu.Unlock()
	return !s.outcomes.news[target]
}

// Waiting returns the kinds of the calls whose answers have not all been passed on. Those that wait in Redis for an event are left out.
func (s *Session) Waiting() (kinds []Kind) {
	s.each(func(c *connection) {
		c.note(func() {
			if c.delivering {
				kinds = append(kinds, c.kinds(c.latest)...)
			}
			if !c.done && !c.dialogue.left && !c.dialogue.blocks() {
				for _, subject := range c.dialogue.waiting() {
					kinds = append(kinds, c.kinds(subject)...)
				}
			}
		})
	})
	return kinds
}

// Connecting returns the hosts at which the server waits for a connection to open, or for its login.
func (s *Session) Connecting() (targets []string) {
	s.each(func(c *connection) {
		c.note(func() {
			if c.inside.Load() == nil || !c.done && !c.dialogue.left && slices.ContainsFunc(c.dialogue.waiting(), login.MatchString) {
				targets = append(targets, c.target)
			}
		})
	})
	return targets
}

// LastAnswered returns the kinds of the latest call that was answered on each connection from those ports of the server's.
func (s *Session) LastAnswered(ports []int) (kinds []Kind) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for key, c := range s.conns {
		if slices.Contains(ports, int(key.from.Port())) {
			c.note(func() { kinds = append(kinds, c.kinds(c.latest)...) })
		}
	}
	return kinds
}

func (d *dialogue) waiting() []string {
	switch {
	case d.postgres != nil:
		return d.postgres.waiting
	case d.redis != nil:
		return d.redis.waiting
	case d.answer.stage != finished:
		return []string{d.answer.subject}
	}
	return nil
}
