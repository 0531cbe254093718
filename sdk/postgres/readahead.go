package postgres

import (
	"bytes"
	"sync"
	"sync/atomic"

	"github.com/forktree/forktree/internal/abi"
)

// A program often runs statements while it goes through Rows. If open Rows had all the node's sessions, none of those could run.
// So before a request borrows a second session, its Rows take the rest of their answer into memory, and give theirs back.

// mostAhead bounds the bytes that an instance takes in that way. Rows with more keep their session.
const mostAhead = 8 << 20

var (
	withRows   sync.Map // the sockets whose openRows are expected, as keys
	bytesAhead atomic.Int64
)

// openRows follows a query that was given to a pool, so that nothing else will use its session.
type openRows struct {
	expected, asked, answered bool
	answer                    abi.Stream
	hurried                   bool
	ahead                     int64 // its part of bytesAhead
}

var executeAndSync = append([]byte("E\x00\x00\x00\x09\x00\x00\x00\x00\x00"), syncMessage...)

func (r *openRows) sent(messages []byte) {
	r.asked = r.expected && (messages[0] == 'Q' || bytes.HasSuffix(messages, executeAndSync))
	r.answered = false
}

func (r *openRows) received(data []byte) {
	if !r.asked {
		return
	}
	r.answer.Scan(data, func(kind, status byte) { r.answered = r.answered || kind == 'Z' && status == 'I' })
	if r.hurried {
		r.ahead += int64(len(data))
		bytesAhead.Add(int64(len(data)))
	}
}

func (s *socket) expectRows() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.rows.expected = true
	withRows.Store(s, nil)
}

func (s *socket) endRows() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.rows.expected {
		bytesAhead.Add(-s.rows.ahead)
		s.rows = openRows{}
		withRows.Delete(s)
	}
}

// hurryOthers is for a socket that is about to borrow. A goroutine of no request may be working for any.
func (s *socket) hurryOthers(request uint32) {
	for key := range withRows.Range {
		if other := key.(*socket); other != s && other.database == s.database {
			other.mu.Lock()
			if other.rows.asked && (request == 0 || request == other.borrower.Request()) {
				other.rows.hurried = true
				other.readAhead()
			}
			other.mu.Unlock()
		}
	}
}

// readAhead takes the next step, and needs the lock.
func (s *socket) readAhead() {
	switch {
	case !s.rows.hurried || s.loan == 0 || s.open != 0 || s.err != nil || s.ctx.Err() != nil:
	case s.rows.answered:
		s.endLoan()
	case bytesAhead.Load() < mostAhead:
		s.start(abi.Receive, nil)
	}
}
