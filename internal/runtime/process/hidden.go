package process

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/exchange"
)

// This file is for a server that takes an unread body for a request even after "Connection: close".

var errHidden = fmt.Errorf("%w: the request's body looks like HTTP, and the server would run what its handler "+
	"leaves of that as a request; have it obey Connection: close", runtime.ErrBadResponse)

// runsHiddenRequests tries the server once, with a ready request that has another as its body. A server that
// has not answered within the timeout is taken to do so for now.
func (in *instance) runsHiddenRequests(deadline *time.Time) bool {
	if known := in.runsHidden.Load(); known != nil {
		return *known
	}
	began := time.Now()
	if !deadline.IsZero() {
		defer func() { *deadline = deadline.Add(time.Since(began)) }()
	}
	t := terms{deadline: began.Add(in.fn.Timeout)}
	conn, err := in.client.connect(&t)
	if err != nil {
		return true
	}
	defer conn.Close()
	ready, _ := abi.ParseRequest(in.fn.ReadyRequest()) // the node has encoded it
	ready.Body = appendRequest(nil, ready, exchange.Request{}, true)
	_ = conn.SetDeadline(t.deadline) // if these fail, so does the read
	_, _ = conn.Write(appendRequest(nil, ready, exchange.Request{}, true))
	answers := bufio.NewReader(conn)
	if _, err := answers.Peek(1); errors.Is(err, os.ErrDeadlineExceeded) {
		return true
	}
	runs := skipAnswer(answers)
	if runs {
		const start = "HTTP/"
		_ = conn.CloseWrite()
		_ = conn.SetDeadline(time.Now().Add(probeLimit + 2*time.Since(began)))
		next, _ := answers.Peek(len(start))
		runs = string(next) == start
	}
	in.runsHidden.Store(&runs)
	return runs
}

// skipAnswer reports whether it has read one to its end.
func skipAnswer(from *bufio.Reader) bool {
	answer, err := http.ReadResponse(from, nil)
	if err != nil || abi.IsEventStream(answer.Header.Get("Content-Type")) {
		return false
	}
	_, err = io.Copy(io.Discard, answer.Body)
	return err == nil
}

// A screen sees a body in pieces, before such a server does. What a handler will read cannot be known, so no piece may hide a request.
type screen struct {
	tail []byte // what a request could have begun with
}

// passes takes the next piece. The line may end with it, since a chunk does, and so does a connection that is cut.
func (s *screen) passes(piece []byte) bool {
	text := append(s.tail, piece...)
	if mayHideRequest(append(text, '\n')) {
		return false
	}
	line := text[bytes.LastIndexByte(text, '\n')+1:]
	kept := len("HTTP")
	if bytes.Contains(line, []byte("GET")) {
		kept = maxHeaderBytes
	}
	s.tail = append(text[:0], line[max(len(line)-kept, 0):]...)
	return true
}
