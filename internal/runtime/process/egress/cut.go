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
}

var digits, login = regexp.MustCompile(`\d+`), regexp.MustCompile(`^(AUTH |HELLO |` + postgresLogin + `$)`)

func (c call) kind() Kind {
	sum := sha256.Sum256([]byte(digits.ReplaceAllString(c.subject, "")))
	return Kind{c.target, hex.EncodeToString(sum[:8]), c.effect()}
}

func (c call) effect() Effect {
	statement, isSQL := strings.CutPrefix(c.subject, postgresStatement)
	switch command, _, _ := strings.Cut(c.subject, " "); {
	case isSQL && strings.EqualFold(strings.Trim(statement, " ;"), "select"): // its 1 has been left out
		return Upkeep
	case isSQL:
		return EffectOf([]byte("Q\x00" + statement + "\x00"))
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
		kinds = append(kinds, call{target, subject}.kind())
	}
	return kinds
}

// Succeeded returns the kinds of which a call did before EndStart.
func (s *Session) Succeeded() map[Kind]bool {
	s.outcomes.mu.Lock()
	defer s.outcomes.mu.Unlock()
	return maps.Clone(s.outcomes.succeeded)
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
				kinds = append(kinds, call{c.target, c.latest}.kind())
			}
			if !c.done && !c.dialogue.left && !c.dialogue.blocks() {
				for _, subject := range c.dialogue.waiting() {
					kinds = append(kinds, call{c.target, subject}.kind())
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

// LastAnswered returns the kind of the latest call that was answered on each connection from those ports of the server's.
func (s *Session) LastAnswered(ports []int) (kinds []Kind) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for key, c := range s.conns {
		if slices.Contains(ports, int(key.from.Port())) {
			c.note(func() { kinds = append(kinds, call{c.target, c.latest}.kind()) })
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
