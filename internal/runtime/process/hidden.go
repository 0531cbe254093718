package process

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/runtime/exchange"
	"github.com/forktree/forktree/internal/sys/poll"
)

// This file is for a server that takes an unread body for a request even after "Connection: close".

// The pause between two looks at what a server has read grows from the first of these to the second.
const firstReadPause, lastReadPause = 50 * time.Microsecond, 10 * time.Millisecond

var errBodyWithheld = errors.New("the server answered before it read a body that is streamed or looks like HTTP, and would have taken " +
	"that for a request; read the body first, or obey Connection: close")

// runsHiddenRequests tries the server once, with a ready request that has another as its body. A server that
// has not answered within half of the timeout is taken to do so for now.
func (in *instance) runsHiddenRequests(deadline *time.Time) bool {
	if known := in.runsHidden.Load(); known != nil {
		return *known
	}
	began := time.Now()
	if !deadline.IsZero() {
		defer func() { *deadline = deadline.Add(time.Since(began)) }()
	}
	t := terms{deadline: began.Add(in.fn.Timeout / 2)}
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

// offerBody sends the head alone, and then one byte. It reports whether the server has read that byte before
// it began to answer, and so as the body's. Otherwise no more may be sent.
func (x *transfer) offerBody(ctx context.Context) bool {
	conn, tells := x.conn.(interface {
		Backlog() int
		Quiet() bool
	})
	if !tells {
		return true
	}
	const headEnd = "\r\n\r\n"
	_ = x.conn.SetDeadline(x.deadline) // fails only on a closed connection
	for _, size := range []int{bytes.Index(x.text, []byte(headEnd)) + len(headEnd), 1} {
		n, err := x.conn.Write(x.text[:min(size, len(x.text))])
		x.text = x.text[n:]
		for pause := firstReadPause; conn.Backlog() > 0 && conn.Quiet(); pause = min(2*pause, lastReadPause) {
			if !poll.Sleep(ctx, pause) || !x.deadline.IsZero() && time.Now().After(x.deadline) {
				return false
			}
		}
		if err != nil || !conn.Quiet() {
			return false
		}
	}
	_ = x.conn.SetDeadline(time.Time{})
	return true
}
